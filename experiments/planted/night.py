"""Faults of resumes and of part-time members."""
from fault import Fault, Tests

TESTS = (Tests("testing/sim", "TestARestartWithinOneBootResumes|TestNobodyWaitsForPartTimeMembers"),)
MODEL = (Tests("membership/roster", "TestNoPlannerTrusts"),)
RESUME, TRAIL, SETTLE = "replication/witness/resume.go", "replication/witness/resume_trail.go", "membership/roster/settle.go"

FAULTS = [
    Fault("A resume lacks a write", TRAIL, "!noted.written.after(marked.written) &&", "true &&", (Tests("replication/witness", "TestAFolderThatIsBehind"),)),
    Fault("A resume lacks another's write", TRAIL, "noted.logged <= marked.logged", "true"),
    Fault("A resume lacks a roster", TRAIL, "binary.LittleEndian.Uint64(values[trailRoster]) == rosterVersion", "true"),
    Fault("A resume goes on beside another claim", "replication/witness/owner_resume.go", "return n != nil && s.exists()", "return false && s.exists()"),
    Fault("A start takes one of two witnesses", "replication/rules/quorums.go", "int{1, 1, 2, 2, 3, 3, 4}", "int{1, 1, 1, 2, 3, 3, 4}"),
    Fault("A note lasts for ever", RESUME, "n.age(now) < ResumeWithin &&", ""),
    Fault("An operator's word is passed on", "replication/witness/owner_resume.go", "w.evidence.vettedByOthers && !w.vouched", "w.evidence.vettedByOthers"),
    Fault("A resume needs no half", "replication/witness/roster_confirm.go", "\t\treturn po.otherHalf()\n", "\t\treturn 0\n"),
    Fault("A resume vouches for every ward", RESUME, "d.inherited || d.confirmed && d.current", "true", (Tests("replication/witness", "TestANoteNames"),)),
    Fault("A part-time member helps to settle", SETTLE, "case r.votedIn(base, m):", "default:", MODEL),
    Fault("A part-time member helps to supersede", SETTLE, "case r.votedIn(n, m):", "default:", MODEL),
    Fault("A part-time planner may lag", SETTLE, "case m.Admitted > n && ", "case !r.votedIn(n, m) && ", MODEL),
    Fault("A part-time member rules out a rival", SETTLE, "r.votedIn(base, m) && confirms(m)", "m.Admitted <= base && confirms(m)", MODEL),
    Fault("An earlier roster is held to today's marks", "membership/roster/voters.go", "partTime != (at > n)", "partTime != (at > r.Number)", MODEL),
    Fault("A part-time member confirms to a planner", "search/planner/eliminate.go", "excused := el.roster.Excused(id)", "excused := false"),
    Fault("A part-time member's reply confirms", "search/planner/coverage.go", " && !j.roster.Excused(t.id)", ""),
    Fault("A part-time member is a witness", "replication/placement/draw.go", "!r.Excused(id) && ", ""),
]
