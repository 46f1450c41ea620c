"""Faults by which what clients are shown goes back: replies that wait for the mirror, and the versions of /network."""
from fault import Fault, Tests, sim

TESTS = (Tests("search/answer"), sim("TestReadsBesideWrites"))
VERSIONS = (Tests("node", "TestAVersionIsShown"), Tests("command", "TestNoVersionFalls"))

FAULTS = [
    Fault("No reply waits for the mirror", "search/answer/parked.go", "if a.cfg.Showable == nil || ", "if true || "),
    Fault("The node does not tell its answerer what the mirror has", "node/core/leader.go", "return m.Leader.Showable()", "return math.MaxUint64"),
    Fault("A cached reply does not wait", "search/answer/search.go", "\t\t\t\ts.readAt = seq\n", ""),
    Fault("A receipt releases the replies of later writes too", "search/answer/parked.go", "r.seq > showable && left > 0", "r.seq > showable+1 && left > 0"),
    Fault("A reply is sent at its deadline", "search/answer/parked.go", "if now >= r.job.Deadline {", "if false {"),
    Fault("A receipt confirms one write too many", "replication/mirror/session.go", "l.confirmed.Store(reply.Seq)", "l.confirmed.Store(reply.Seq + 1)", (sim("TestReadsBesideWrites"),)),
    Fault("Versions are not saved", "node/versions.go", "vfs.SaveCBOR(s.home, datadir.ShownFile, datadir.ShownFormat, next)", "nil", VERSIONS),
    Fault("A version is shown though its save failed", "node/versions.go", "next); err == nil {", "next); true {", VERSIONS),
    Fault("A start does not load the versions", "node/host.go", "n.shown.load(); err != nil {", "n.shown.load(); func() bool { clear(n.shown.saved); return err != nil }() {", VERSIONS),
]
