"""Faults by which an old folder passes its check across a reset of witnesses or a change of stewards, or a used node counts as empty."""
from fault import Fault, Tests, sim

TESTS = (sim("TestStories/^(snapshot|stewards|restart|disk)"), Tests("membership/witness"))
CARDS = (Tests("../cmd/tidewater", "TestOnlyANewcomerThatIsBound"),)
BINDING = (Tests("membership/witness", "TestABindingRefuses"),)

FAULTS = [
    Fault("A folder that missed a reset passes", "membership/witness/evidence.go", "case w.missedReset():", "case false:"),
    Fault("Members can always stand in for the note", "membership/witness/evidence.go", "case w.missedStewards() && !w.membersCanTell():", "case false:"),
    Fault("Not all members need to tell", "membership/witness/evidence.go", "case w.missedStewards() && !w.allHaveTold():", "case false:"),
    Fault("Any stop counts as clean", "membership/witness/orphan.go", "return stoppedCleanly && ", "return (stoppedCleanly || true) && "),
    Fault("Dropped steps part no nodes", "membership/witness/orphan.go", " && !chain.DroppedParting()", ""),
    Fault("An unchecked process leaves the note", "membership/witness/orphan.go", "return w.vetted && w.phase <= checked && ", "return w.phase <= checked && "),
    Fault("A reset is not noted", "membership/witness/orphan.go", "reset := w.justReset() && ", "reset := false && "),
    Fault("Any note covers any step", "membership/witness/orphan.go", "w.roster.Shared(w.notes.Roster) >= n", "w.notes.Roster != 0"),
    Fault("A header settles a missed change of stewards", "membership/witness/recovery.go", " && !w.missedStewards() {", " {"),
    Fault("accept-loss covers processes that started after it", "membership/witness/accept.go", " && startTick(s.Major, s.Tag) <= w.tick", ""),
    Fault("A card that says unused counts as empty", "membership/steward/card.go", 'Used: c.Alliance == ""', "Used: !c.Unused", CARDS),
    Fault("A bound node starts in another alliance", "membership/witness/newcomer.go", "case roster.AllianceID(alliance) != w.roster.AllianceID():", "case alliance == nil:", BINDING),
    Fault("A bound node takes in data", "membership/witness/newcomer.go", "case w.cfg.Store.Seq() > 0 &&", "case false &&", BINDING),
]
