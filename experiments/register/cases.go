package main

// quick is checked in full by the tests. See parse for how to read a case.
var quick = []string{
	"AB/1 e2 n2 f1 clones",
	"AB/12 e2 n2 f1",
	"AB/12 e3 n1 contested",
	"AB/12 e2 n2 leases",
	"AB/12 e2 n1 searches polls",
	"AB/12 e2 n1 f1 bodies late-sync",
	"AB/12 e2 n1 f1 planner recovery",
	"A/12 e2 n1 f1 clone-A leases",
	"A/123456 e1 n1 f2 liar planner",
	"AB/12>AB/13 e2 n2 recovery",
	"AB/12>BA/12 e2 n1 recovery",
	"AB/12>B/12 e2 n2 leases",
	"A/12>AB/12 e2 n2 bodies",
	"old:AB/12>AB/12 e2 n2 leases",
	"old:A/12>A/12 e2 n2 f1 recovery",
	"AB/12 e2 n1 as-built leases",
	"AB/12 e2 n1 f1 as-built planner recovery",
	"bare:A/12 e2 n1 f1 clone-A leases",
}

// built has the departures from the specification, and is checked in full.
var built = []string{
	// A young lease in place of polls.
	"AB/12 e2 n2 as-built leases",
	"AB/12 e2 n1 f1 as-built leases",
	"AB/12 e3 n1 as-built leases",
	"AB/12 e2 n1 f1 as-built clones twin sound-disks searches",
	"AB/123 e2 n1 f1 as-built clones sound-disks leases",
	// No machine stands in at a merge.
	"AB/12 e2 n2 f1 as-built planner recovery",
	"AB/123 e2 n1 f1 as-built recovery",
	"AB/12>AB/13 e2 n2 as-built recovery",
	// One final entry drops the second machine.
	"AB/12>A/12 e2 n2 as-built searches",
	// One machine: a witness is caught up with no poll, and a holder counts abstainers.
	"bare:A/12 e2 n2 f1 clone-A twin planner recovery",
	"bare:A/12 e2 n1 f1 clone-A searches",
	"bare:A/123 e2 n1 f1 clone-A leases planner",
	"bare:A/123456 e2 n1 f2 liar planner",
}

// deep is checked in full, and needs -states 70000000.
var deep = []string{
	// The log, for every number of witnesses.
	"AB/ e3 n2 f1 contested",
	"AB/1 e3 n1 f1 clones twin contested",
	"AB/12 e2 n1 f1 clones twin contested",
	"AB/12 e2 n2 f1 clones twin planner",
	"AB/12 e3 n2 f1 planner",
	"AB/123 e2 n2 f1 clones twin planner",
	"AB/123 e3 n1 f1",
	"AB/1234 e2 n1 f1 clones twin planner",
	"AB/12345 e2 n1 f1 planner",
	// Six witnesses bear two old folders, or one and a liar.
	"A/123456 e2 n1 f2 planner",
	"A/123456 e2 n1 f2 liar planner",
	"AB/123456 e2 n1 f2 only-merges planner",
	"AB/123456 e2 n1 f2 liar planner",
	"AB/123456 e1 n1 f2 only-merges B-reads leases",
	"AB/123456 e1 n1 f2 liar B-reads leases",
	"AB/123456 e2 n1 f1 liar sound-disks A-reads leases",
	// Leases, deletes, polls and bodies.
	"AB/1 e2 n2 f1 clones searches polls",
	"AB/12 e2 n1 f1 no-turns clones twin leases",
	"AB/12 e2 n2 f1 leases",
	"AB/12 e2 n1 f1 polls",
	"AB/12 e2 n1 f1 no-turns searches",
	"AB/12 e3 n1 f1 clones sound-disks leases",
	"AB/123 e2 n1 f1 no-turns leases",
	"A/12 e2 n1 f1 clone-A twin searches",
	"A/12 e2 n2 f1 clone-A twin sound-disks searches",
	"A/123 e2 n1 f1 clone-A twin leases",
	"AB/12 e2 n2 f1 clones bodies late-sync",
	"AB/12 e3 n1 f1 bodies",
	"AB/123 e2 n2 f1 bodies",
	// A joint restart ends, from every state.
	"AB/12 e2 n2 f1 recovery",
	"AB/123 e2 n1 f1 recovery",
	"AB/1234 e2 n1 recovery",
	"AB/123456 e2 n1 recovery",
	"AB/12>BA/12>B/12 e2 n2 recovery",
	"A/12>AB/12>B/12 e2 n2 recovery",
	"A/1>A/12>A/13 e2 n2 f1 recovery",
	"old:AB/12>AB/12 e2 n2 f1 recovery",
	// Witnesses are added, dropped and replaced.
	"AB/>AB/1>AB/12 e2 n3 f1",
	"AB/12>AB/1>AB/ e2 n2 f1",
	"AB/12>AB/123 e2 n2 f1",
	"AB/123>AB/12 e2 n2 f1",
	"AB/12>AB/13 e2 n2 f1 no-turns",
	"AB/12>AB/13|AB/24 e2 n3",
	"AB/12>AB/13>AB/34 e2 n3",
	"AB/12>AB/13 e3 n2",
	"AB/123>AB/124 e2 n2",
	"AB/123456>AB/123457 e2 n2",
	"A/12>A/13 e2 n3 f1 planner",
	"AB/12>AB/13 e2 n3 planner",
	"AB/12>AB/13 e2 n2 leases",
	"AB/12>AB/13 e1 n2 searches",
	"A/12>A/13 e2 n2 f1 clone-A sound-disks searches",
	"AB/12>AB/13 e2 n2 bodies",
	// Machines are added, dropped, replaced and moved.
	"A/12>AB/12>B/12 e2 n3 f1 clones",
	"A/12>AB/12 e2 n2 f1 clones twin",
	"AB/12>A/12>AB/12 e2 n3 f1 no-turns clone-B",
	"AB/12>A/12>AB/12 e2 n3 f1 bodies",
	"AB/12>BA/12 e3 n2 f1",
	"AB/123>BA/123 e2 n2 f1",
	"A/12>AB/12>B/12 e2 n3 searches",
	"AB/12>A/12|BA/12|B/12 e2 n2 searches",
	"AB/12>BA/12 e2 n2 f1 no-turns A-reads leases",
	// The change-over.
	"old:A/12>A/12 e2 n3 f1 clone-A planner",
	"old:AB/12>AB/12 e2 n2 f1 clones twin",
	"old:AB/12>AB/12 e2 n3 f1 planner",
	"old:AB/123>AB/123 e2 n2 f1 planner",
	"old:AB/12>AB/12 e2 n2 f1 B-reads leases",
	"old:AB/12>AB/12 e2 n2 searches",
	"old:AB/12>AB/12 e2 n2 f1 bodies",
}

// sampled has all parts together.
var sampled = []string{
	"AB/1 e5 n3 f1 clones twin" + everything,
	"AB/12 e5 n3 f1 clones twin" + everything,
	"AB/123 e5 n3 f1 clones twin" + everything,
	"AB/1234 e5 n3 f1 clones twin" + everything,
	"AB/12345 e5 n3 f1 clones twin" + everything,
	"AB/123456 e5 n3 f1 clones twin" + everything,
	"AB/123456 e5 n3 f2 clones twin restarts searches polls planner late-sync",
	"AB/123456 e5 n3 f2 liar restarts searches polls planner late-sync",
	"A/123456 e5 n3 f2 clone-A restarts searches planner",
	"AB/12>AB/13|AB/123|BA/12|A/12 e5 n3 f1 clones twin" + everything,
	"AB/123>AB/124>AB/145 e5 n3 f1 clones twin restarts searches polls bodies late-sync",
	"AB/123456>AB/123457 e5 n3 f2 liar restarts searches polls late-sync",
	"AB/123456>AB/123457|BA/123456 e5 n3 f2 clones restarts searches polls planner",
	"A/123>AB/123>B/123 e5 n3 f1 clones twin restarts searches polls bodies late-sync",
	"A/12>AB/12>A/12 e5 n3 f1 clones twin restarts searches polls late-sync",
	"old:AB/12>AB/12 e5 n3 f1 clones twin restarts searches polls planner",
	"old:AB/123>AB/123>AB/124 e5 n3 f1 clones twin restarts searches polls late-sync",
	"old:AB/123456>AB/123456 e5 n3 f2 liar restarts searches polls planner",
}

const everything = " restarts searches polls planner bodies late-sync"
