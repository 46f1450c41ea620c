"""The rules by which only one process acts for an archive, each switched off."""
from fault import STORIES, Fault, Tests, sim

TESTS = (sim("^Test(ANewcomer|AClone|TheClone|ACopy|AtMostOne)"), STORIES, Tests("replication/witness"))

FAULTS = [
    Fault("No wait after a take-over", "replication/witness/key_succession.go", "now.Mono+rules.TakeoverWait", "now.Mono+0*rules.TakeoverWait"),
    Fault("A node answers after its lease", "replication/witness/key_lease.go", "return from == nil || leased", "return true || leased"),
    Fault("A lease counts only the committed witnesses", "replication/witness/key_lease.go", "needed == 0 || now.Age(next) > now.Age(from)", "needed == 0"),
    Fault("A node's first witnesses give no lease until they are committed", "replication/witness/key_lease.go", "if more == 0 {", "if more == 0 || needed == 0 {"),
    Fault("A node that was cut off shrinks its witnesses as it returns", "replication/witness/pledge_choice.go", "now.Mono >= ch.shrinksFrom {", "true {", (sim("^TestANodeThatReturnsFromALongCut"),)),
    Fault("Witnesses shrink without need", "replication/rules/quorums.go", "if running > WriteQuorum(witnesses) {", "if false {", (Tests("replication/rules"),)),
    Fault("The clone of a witness confirms beside its original", "replication/witness/key_overlap.go", "return su.takingOver && (", "return false && ("),
    Fault("No claim shows an earlier process's lease", "replication/witness/owner_lease.go", "return w.phase == checking &&", "return false &&"),
    Fault("A forgotten process hides no lease", "replication/witness/owner_lease.go", " || s.Major > w.remembered", ""),
    Fault("A restart ends the wait after a take-over", "replication/witness/key_succession.go", "su.takingOver = noted != noTakeover || ", "su.takingOver = "),
    Fault("No wait after a drop", "replication/rules/times.go", "manifest.Lease + ask.MaxDeadline + time.Second", "0*manifest.Lease + 0*ask.MaxDeadline + time.Second"),
    Fault("A mirror answers after its lease", "node/core/mirror.go", " || !grant.Leased(m.cfg.Clock())", ""),
    Fault("A claim replaces one that it has not seen", "replication/witness/ward.go", "m.over == 0 ||", "true ||"),
]
