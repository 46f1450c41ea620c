"""Faults by which an old folder passes its check across a reset of witnesses or a change of stewards, or a used node counts as empty."""
from fault import Fault, Tests, sim

TESTS = (sim("TestStories/^(snapshot|stewards|restart|disk)"), Tests("replication/witness"))
CARDS = (Tests("command", "TestOnlyANewcomerThatIsBound"),)
BINDING = (Tests("replication/witness", "TestABindingRefuses"),)

FAULTS = [
    Fault("A folder that missed a reset passes", "replication/witness/check_evidence.go", "case ev.missedReset():", "case false:"),
    Fault("A folder that missed new stewards passes", "replication/witness/check_evidence.go", "case ev.missedStewards():", "case false:"),
    Fault("A folder of another charter passes", "replication/witness/check_evidence.go", "case ev.leftCharter:", "case false:", (Tests("replication/witness"),)),
    Fault("A folder that wrote unwitnessed passes", "replication/witness/check_evidence.go", "case ev.roamed():", "case false:", (Tests("replication/witness"),)),
    Fault("An unchecked process leaves the note", "replication/witness/check_orphan.go", "return ev.vetted && phase <= checked && ", "return phase <= checked && "),
    Fault("A reset is not noted", "replication/witness/check_orphan.go", "reset := ev.pledges.justReset() && ", "reset := false && "),
    Fault("Any note covers any step", "replication/witness/check_orphan.go", "ev.member.roster.Shared(ev.notes.Roster) >= n", "ev.notes.Roster != 0"),
    Fault("A header settles a missed change of stewards", "replication/witness/check_echo.go", " && !w.evidence.missedStewards() {", " {"),
    Fault("accept-loss covers writes that it did not name", "replication/witness/home_accept.go", "(p.incarnation <= a.ranHere || !p.point().After(a.entries))", "a.waives(p.incarnation)", (Tests("replication/witness"),)),
    Fault("A card that says unused counts as empty", "node/steward/card.go", 'Used: c.Alliance == ""', "Used: !c.Unused", CARDS),
    Fault("A bound node starts in another alliance", "replication/witness/newcomer.go", "case roster.AllianceID(alliance) != member.roster.AllianceID():", "case alliance == nil:", BINDING),
    Fault("A bound node takes in data", "replication/witness/newcomer.go", "case b.cfg.Store.Seq() > 0 &&", "case false &&", BINDING),
]
