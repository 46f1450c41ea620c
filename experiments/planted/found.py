"""The fix of each bug that a seed once found, taken out. A name ends with the seeds, and its test is the one that keeps that bug."""
from fault import Fault, Tests, sim


def story(name: str) -> tuple[Tests]:
    return (sim("TestSeedsThatOnceFailed/^found-" + name + "(,_paired)?$"),)


FAULTS = [
    Fault("A late answer (12)", "search/planner/search.go", "min(next, s.calls.nextExpiry, s.job.nextLook(now.Mono))", "max(next, s.calls.nextExpiry)", story("late-answer")),
    Fault("Absent on an unchecked disk (1295)", "node/core/writestore.go", "refused && !m.Witness.Status().Answers", "false", (Tests("node/core", "TestADiskThatFallsIntoDoubt"),)),
    Fault("A wiped founder (1200, 2897)", "testing/sim/process.go", "OpenChain(n.disk.home,", "OpenChain(n.disk.data,", story("wiped-founder")),
    Fault("A loss during a reset (1457)", "replication/witness/write_era.go", " && (w.pledges.own().Kind != pledge.Anything || w.pledges.pending() != nil)", " && pledge.Anything == 0", story("loss-during-reset")),
    Fault("Left alone, and joined (6353, 222465)", "replication/witness/check_evidence.go", "ev.vetted = ev.vettedByOthers", "ev.vetted = false", story("left-alone-and-joined")),
    Fault("A stop amid a change of witnesses (29893, 31939)", "replication/witness/pledge_chain.go", "return pc.pending() != nil && pc.trusted()", "return false", (sim("TestANodeThatStopsWhileItChanges"),)),
    Fault("A witness that has just started (29893, 31939)", "replication/witness/panel.go", "process != c.last.nonce && !c.poked", "false", story("witness-just-started")),
    Fault("The same stop under the pledge anything (8067104)", "replication/witness/pledge_chain.go", "return pc.pending() != nil && pc.trusted()", "return pc.pending() != nil && pc.trusted() && pc.own().Kind != pledge.Anything", (sim("TestANodeThatStopsWhileItChanges"),)),
    Fault("Stray messages (292327)", "replication/witness/ward.go", "m.asker != d.asker || m.sent >= d.sent", "true", story("stray-messages")),
    Fault("Two histories of one incarnation (333840)", "summary/manifest/release.go", "first + Version(now.Wall)%(lastCounter/8)", "first", (Tests("summary/manifest", "TestTwoHistoriesOfOneIncarnation"),)),
    Fault("Released by recovering members (339608)", "replication/witness/roster_poll.go", "po.attested(m.ID), m.BeganWith())", "m.BeganWith())", story("released-by-recovering-members")),
    Fault("A refusal after a failed batch (348743)", "storage/store/apply.go", "return s.outnumberFailedLocked()", "return nil", (Tests("storage/store", "TestWhatARefusalSays"),)),
    Fault("An incarnation used twice (352288)", "replication/witness/key_takeover.go", "newest > w.cfg.Courier.Version()", "false", story("incarnation-used-twice")),
    Fault("A removed member confirms (371927, 372026, 377332)", "membership/roster/settle.go", "size, ahead, lagging := int(r.earlier[n-1].size), ", "size, ahead, lagging := len(slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Admitted > n })), ", story("removed-member-confirms")),
    Fault("Removed witnesses vouch (371927, 372026, 377332)", "replication/witness/pledge_change.go", "2*(agreed+w.panel.departed(witnesses)) >= len(witnesses) ||", "agreed >= 0 ||", story("removed-witnesses-vouch")),
    Fault("An unheard reset (371927, 372026, 377332)", "replication/vouching/vouching.go", "!ps.current || len(vouched)", "len(vouched)", story("reset-unheard")),
    Fault("Unseen, and back to alone (374272, 385680)", "node/core/roster.go", "err := m.Gossip.Submit(entry)", "var err error", (sim("TestStories/unseen-back-to-alone"),)),
    Fault("An addendum behind slow gossip (1060471)", "summary/gossip/pull.go", "case p.addendum():", "case false:", (Tests("summary/gossip", "TestAnAddendumIsPulledSoon"),)),
    Fault("A delete on an emptied disk (1155367)", "node/core/member.go", " || m.Witness.RanBefore()", "", story("delete-on-an-emptied-disk")),
    Fault("A lineage that ignores where an era starts (9104917)", "replication/witness/data_lineage.go", "e.Start <= seq", "e.Start >= 0", (Tests("replication/witness", "TestLineage"),)),
    Fault("A token used twice (9104917)", "replication/witness/data_lineage.go", "return w.reporter.era.fullName()", "return w.reporter.era.Incarnation", story("token-used-twice")),
    Fault("Stale witnesses during a change of kind (600039284)", "replication/register/sole.go", "r.setups = sole.Setups", "_ = r", (Tests("replication/register", "TestAWriteThatWaitsNeeds"),)),
    Fault("A witness that cannot reply (600040131)", "replication/register/sole.go", "!p.wholeSent", "false", (Tests("replication/witness", "TestAWitnessOnAnOldFolderGetsAWhole"),)),
    Fault("A reset while a write waits (771300273)", "node/core/released_mirror.go", " && !m.Witness.Status().Writes", " && false", story("reset-while-a-stored-write-waits")),
    Fault("A failed group's numbers (422646265)", "storage/store/failed.go", "return s.skipToLocked(s.offered, in)", "return s.skipToLocked(min(s.offered, s.Seq()+1), in)", (Tests("storage/store", "TestEveryNumberOfAFailedGroup"),)),
    Fault("A search from before the mirror opened", "replication/mirror/follower.go", "f.inherited-now.Mono", "0", (Tests("replication/mirror", "TestADeleteWaitsForSearchesFromBefore"),)),
    Fault("Witnesses removed during recovery", "replication/witness/pledge_change.go", "w.nextWatch = now.Mono //", "//", story("witnesses-removed-during-recovery")),
    Fault("A tail heard while unpaired (20270109300)", "replication/register/machine.go", "if m.state.unpaired() { //", "if false { //", story("tail-heard-while-unpaired")),
    Fault("An old copy beside a later mirror (434)", "replication/register/hear.go", " || m.onlyOtherMayHave(r.Tail)", "", story("paired-copy-beside-a-later-mirror")),
]
