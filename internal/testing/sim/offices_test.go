package sim

import "testing"

func TestNobodyWaitsForPartTimeMembers(t *testing.T) {
	const night = "found size=12 offices=8; crash n4..n11; "
	const works = "write n0 id=a text=erosion; advance by=45s; search n1 text=erosion; search n1 text=survey of=a0005"
	const worked = "acknowledged\nsearch n1: complete, 1 eligible, 1 asked; found [n0/a]\nsearch n1: partial"
	wantOutcomes(t, map[string]struct{ story, want string }{
		"eight offices go off at once": {night + works, worked},
		"a server reboots at night":    {night + "advance by=60s; crash n0; start n0; ready n0; " + works, worked},
		"and another is off too":       {night + "advance by=60s; crash n3; " + works, worked},
		"the first office starts alone": {
			night + "advance by=60s; start n7; ready n7; write n7 id=a text=erosion; advance by=30s; search n7 text=erosion", "acknowledged\nsearch n7: complete, 1 eligible",
		},
		"a member joins at night": {night + "advance by=60s; admit n0 count=1; ready n12; write n12 id=a text=erosion", "acknowledged"},
		"members that are marked later stop being witnesses": {
			"found size=7; remark n3 / n0; advance by=5s; remark n4 / n0; advance by=5s; remark n5 / n0; advance by=5s; remark n6 / n0; advance by=40s; pledge n0 / n1 held; crash n3..n6; " + works,
			"witnesses [1 2]\nwrite n0: " + worked,
		},
		"the marks count once a third is full-time": {
			"found size=7 offices=5; remark n2 / n0; advance by=40s; crash n3..n6; " + works, worked,
		},
		"and not before":                        {"found size=7 offices=5; crash n2..n6; write n0 id=a text=erosion", "too few"},
		"offices that answer confirm no roster": {"found size=12 offices=8; mute n0..n3; cut n5 / n0..n3; advance by=35s; search n5 text=survey", "roster in doubt"},
		"offices confirm no start": {
			"found size=20 offices=6; kill n0.x0 n0.x1 n0.x2 n0.x3 n0.x4 n0.x5 n0.x6; crash n0; start n0; advance by=20s; status n0 why", "waiting for 7 members",
		},
		"offices confirm no roster among themselves": {
			"found size=12 offices=8; cut n4..n11 / others; admit n0 count=1; cut n4..n11 / n12; ready n12; write n12 id=a text=erosion; search n5 text=erosion",
			"roster in doubt",
		},
	})
}

func TestAFounderThatWasAloneCanBeMadeOrdinary(t *testing.T) {
	const grown, down = "found size=1; copy n0; admit n0 count=3; advance by=40s; ", "advance by=5s; kill n0; advance by=45s; search n1 text=erosion"
	wantOutcomes(t, map[string]struct{ story, want string }{
		"until then every search needs it": {grown + down, "partial"},
		"and afterwards none":              {grown + "ordinary n0 / n1; " + down, "complete, 0 eligible"},
		"to remove it marks the second":    {grown + "remove n0 / n1; advance by=40s; pledge n1 / n2", "but it was once alone"},
		"a snapshot that members reach is still caught": {
			grown + "ordinary n0 / n1; write n0 id=a text=erosion; rollback n0 machine; start n0; advance by=10s; status n0", "answers=false",
		},
	})
}
