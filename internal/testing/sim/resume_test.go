package sim

import "testing"

func TestARestartWithinOneBootResumes(t *testing.T) {
	const twoOff, waits = "found size=5 resumes; kill n4; advance by=90s; kill n3; advance by=90s; ", "; advance by=30s; status n1"
	const works = "; advance by=20s; resumed n1; write n1 id=a text=erosion; write n0 id=b text=erosion; search n0 text=erosion"
	const worked = "resumed n1: true\nwrite n1: acknowledged\nwrite n0: acknowledged\nsearch n0: complete, 2 eligible"
	wantOutcomes(t, map[string]struct{ story, want string }{
		"with two of five off in turn":                {twoOff + "kill n1; start n1" + works, worked},
		"after a clean stop of some minutes":          {twoOff + "stop n1; advance by=9m; start n1" + works, worked},
		"again and again":                             {twoOff + "kill n1; start n1; advance by=10ms; kill n1; start n1; advance by=5s; restart n1" + works, worked},
		"both at once":                                {twoOff + "kill n0 n1; start n0 n1" + works, worked},
		"as the witness of a pair, and paired itself": {"found size=4 mirrors=2 resumes; kill n3; advance by=60s; kill n1; start n1; advance by=20s; resumed n1; write n0 id=a text=erosion", "true\nwrite n0: acknowledged"},

		"not after a reboot":                       {twoOff + "crash n1; start n1" + waits, "answers=false"},
		"not after a long stop":                    {twoOff + "stop n1; advance by=11m; start n1" + waits, "answers=false"},
		"not after vouch":                          {twoOff + "crash n1; start n1; advance by=1s; vouch n1; advance by=60s; kill n1; start n1" + waits, "answers=false"},
		"not without a read quorum":                {twoOff + "cut n1 / n0; kill n1; start n1" + waits, "answers=false"},
		"not without half of the members":          {"found size=7 resumes; kill n6; advance by=90s; kill n5; advance by=90s; kill n4; advance by=90s; kill n3; advance by=90s; kill n1; start n1" + waits, "answers=false"},
		"not on a copy of the same folder":         {twoOff + "stop n1; copy-files n1; rollback n1 machine; start n1" + waits, "answers=false"},
		"not on a disk that lacks another's write": {twoOff + "copy n1; write n0 id=a text=erosion; rollback n1 machine; start n1" + waits, "answers=false"},
		"not on a disk that lacks a roster":        {twoOff + "copy n1; remark n2 / n1; rollback n1 machine; start n1" + waits, "answers=false"},
		"not on a disk that lacks a write":         {twoOff + "copy n1; write n1 id=a text=erosion; rollback n1 machine; start n1" + waits, "answers=false"},
		"not at a second try on such a disk":       {twoOff + "copy n1; write n0 id=a text=erosion; rollback n1 machine; start n1; rollback n1 machine; start n1" + waits, "answers=false"},
		"not after another process has claimed the key": {
			twoOff + "stop n1; copy n1; twin n1 image; vouch n1.twin; advance by=10s; kill n1.twin; start n1" + waits, "answers=false",
		},
		"not at a second try, after a revert with memory": {
			twoOff + "stop n1; copy n1; suspend n1; start n1; ready n1; status n1; " +
				"rollback n1 machine; revert n1; cut n1 / others; start n1; advance by=1s; kill n1; heal; start n1" + waits, "answers=true writes=true\nstatus n1: answers=false",
		},
		// A copy that is vouched for can write by the other.
		"not by one of two witnesses": {"found size=3 resumes; cut n1 / n2; advance by=20s; stop n1; start n1" + waits, "answers=false"},
	})
}
