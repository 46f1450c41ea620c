package sim

import "testing"

func TestARestartWithinOneBootResumes(t *testing.T) {
	const oneOff, waits = "found size=3 resumes; kill n2; advance by=60s; ", "; advance by=30s; status n1"
	const works = "; advance by=20s; resumed n1; write n1 id=a text=erosion; write n0 id=b text=erosion; search n0 text=erosion"
	const worked = "resumed n1: true\nwrite n1: acknowledged\nwrite n0: acknowledged\nsearch n0: complete, 2 eligible"
	wantOutcomes(t, map[string]struct{ story, want string }{
		"with one of three off":                       {oneOff + "kill n1; start n1" + works, worked},
		"after a clean stop of some minutes":          {oneOff + "stop n1; advance by=9m; start n1" + works, worked},
		"again and again":                             {oneOff + "kill n1; start n1; advance by=10ms; kill n1; start n1; advance by=5s; restart n1" + works, worked},
		"both at once":                                {oneOff + "kill n0 n1; start n0 n1" + works, worked},
		"just after the other has gone":               {"found size=3 resumes; kill n2; advance by=2s; stop n1; start n1; advance by=30s" + works, worked},
		"killed just after the one":                   {"found size=3 resumes; kill n2; advance by=1s; kill n1; start n1; advance by=20s; resumed n1", "true"},
		"killed just after the other":                 {"found size=3 resumes; kill n0; advance by=1s; kill n1; start n1; advance by=20s; resumed n1", "true"},
		"with two of five off in turn":                {"found size=5 resumes; kill n4; advance by=90s; kill n3; advance by=90s; kill n1; start n1" + works, worked},
		"as the witness of a pair, and paired itself": {"found size=3 mirrors=2 resumes; kill n2; advance by=60s; kill n1; start n1; advance by=20s; resumed n1; write n0 id=a text=erosion", "true\nwrite n0: acknowledged"},

		"not after a reboot":                       {oneOff + "crash n1; start n1" + waits, "answers=false"},
		"not after a long stop":                    {oneOff + "stop n1; advance by=11m; start n1" + waits, "answers=false"},
		"not after vouch":                          {oneOff + "crash n1; start n1; advance by=1s; vouch n1; advance by=60s; kill n1; start n1" + waits, "answers=false"},
		"not without a witness":                    {oneOff + "cut n1 / n0; kill n1; start n1" + waits, "answers=false"},
		"not without half of the members":          {"found size=5 resumes; kill n4; advance by=90s; kill n3; advance by=90s; kill n2; advance by=90s; kill n1; start n1" + waits, "answers=false"},
		"not on a copy of the same folder":         {oneOff + "stop n1; copy-files n1; rollback n1 machine; start n1" + waits, "answers=false"},
		"not on a disk that lacks another's write": {oneOff + "copy n1; write n0 id=a text=erosion; rollback n1 machine; start n1" + waits, "answers=false"},
		"not on a disk that lacks a roster":        {oneOff + "copy n1; remark n2 / n1; rollback n1 machine; start n1" + waits, "answers=false"},
		"not on a disk that lacks a write": {
			"found size=3 resumes; cut n1 / n0; advance by=2s; copy n1; write n1 id=a text=erosion; kill n2; heal; advance by=9s; rollback n1 machine; start n1" + waits, "answers=false",
		},
		"not at a second try on such a disk": {oneOff + "copy n1; write n0 id=a text=erosion; rollback n1 machine; start n1; rollback n1 machine; start n1" + waits, "answers=false"},
		"not after another process has claimed the key": {
			"found size=3 resumes; stop n1; copy n1; twin n1 image; advance by=10s; kill n1.twin n2; start n1" + waits, "answers=false",
		},
		"not at a second try, after a revert with memory": {
			"found size=3 resumes; cut n1 / n2; advance by=20s; stop n1; copy n1; suspend n1; start n1; ready n1; heal; advance by=9s; cut n1 / n0; write n1 id=a text=erosion; " +
				"rollback n1 machine; revert n1; cut n1 / n2; start n1; advance by=1s; kill n1; heal; cut n1 / n2; start n1" + waits, "acknowledged\nstatus n1: answers=false",
		},
		"not by the other witness, after a revert with memory": {
			"found size=3 resumes; cut n1 / n2; advance by=20s; stop n1; copy n1; suspend n1; start n1; ready n1; write n1 id=a text=erosion; " +
				"rollback n1 machine; revert n1; heal; cut n1 / n0; start n1" + waits, "acknowledged\nstatus n1: answers=false",
		},
	})
}
