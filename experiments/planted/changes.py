"""Faults in telling what has changed."""
from fault import Fault, Tests, sim

STORE = Tests("storage/store", "TestACopyThatFollows|TestAPurgeOrALostList")
COMMANDS = (Tests("command", "TestChangesSkipNothing|TestWatchRepeats"),)
FORWARD = (Tests("testing/forwardtest", "TestForwardingUndoesNothing"),)
TESTS = (STORE,)

FAULTS = [
    Fault("Changes: a window ends with its first page", "storage/store/changes.go", "len(gone) > 0 || r.More || ", "len(gone) > 0 || "),
    Fault("Changes: a purge keeps the deletes", "storage/store/purge.go", "min(next.past.lastGone(), upTo)", "0"),
    Fault("Changes: the delete of a hidden record is told", "storage/store/changes.go", "audience <= reader && ", "", COMMANDS),
    Fault("Changes: a lost history is taken for this one", "storage/store/changes.go", "(p.Maker == 0 ||", "(true ||", COMMANDS),
    Fault("Changes: a manifest with later writes rules out", "summary/manifest/changes.go", "m.Seq == at.Seq", "m.Seq >= at.Seq", COMMANDS),
    Fault("Changes: a manifest rules out while a write is pending", "summary/manifest/changes.go", "if !pending {", "if !pending || true {", (sim("TestAWriteThatIsPendingAgain"),)),
    Fault("Changes: a mirror that lags reports a loss", "search/answer/changes.go", "(isMirror || ", "(isMirror && false || ", (sim("TestAMirrorThatLacksAShownWrite"),)),
    Fault("Forward: a resend undoes later writes", "node/api/sourceforward.go", "{ return changed[op.ID] }", "{ return false }", FORWARD),
    Fault("Forward: it deletes any source's record", "node/api/sourceforward.go", "foreign[id] = true", "foreign[id] = false", FORWARD),
    Fault("Forward: a restart forgets the last batch", "storage/store/open.go", "next.senders = c.senders", "", FORWARD),
    Fault("Export: edited records come last", "files/exporter/amendment.go", "fresh[0].Compare(at) < 0", "fresh[0].Compare(at) < -1",
          (Tests("testing/sourcetest", "TestAnExportHasEachRecordOnce"),)),
]
