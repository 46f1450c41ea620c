"""Faults in who may see a record."""
from fault import Fault, Tests, sim

STORE = Tests("storage/store", "TestEachReaderSees|IsSentNoHiddenRecord")
MANIFEST = Tests("summary/manifest", "TestOwnRecordsLeave|FromAnEmbargosEnd|TestHidingARecord|TestAProofAboutPublicRecords")
READERS = (sim("TestWhoSeesAHiddenRecord|TestAnArchiveThatCannotEndAnEmbargo"),)
COMMANDS = (Tests("command", "TestHidingARecordWaits|TestVisibilitySticksToASource"),)
GUARDS = (Tests("node/api", "GuardTheirSources"), Tests("testing/sourcetest", "TestNoEditOfAHiddenRow|TestPublishingTakesOnly|TestHidingIsRemembered|TestNothingThatABoatSays"))
TESTS = (MANIFEST, STORE)

FAULTS = [
    Fault("Search: hidden docs are not left out", "storage/index/hidden.go", "deleted.mask(leaf) | d.hidden[reader].mask(leaf)", "deleted.mask(leaf)"),
    Fault("Search: a reader's docs miss later deletes", "storage/index/hidden.go", "u.docs.With(gone...)", "u.docs.With(gone[:0]...)", (STORE,)),
    Fault("Store: a restart forgets the clock", "storage/store/open.go", "= c.clock, c.hidings", "= 0, c.hidings"),
    Fault("Hiding: the segment keeps its outline", "storage/store/narrow.go", "due := o.exposing > 0 || ", "due := ", (Tests("storage/store", "TestTheStoredOutlineLoses"),)),
    Fault("Hiding: a merge hands the census on", "storage/index/outline.go", "return dropped == 0 }", "return true }", (Tests("storage/store", "TestNoEarlierVersionOfAHiddenRecord"),)),
    Fault("Hiding: the tiers keep the words", "summary/manifest/upkeep.go", "now >= p.keysAt:", "false:"),
    Fault("Hiding: it does not wait", "node/core/write.go", "w.deleted = append(w.deleted, r.ID)", "", COMMANDS),
    Fault("Hiding: a second attempt does not wait", "node/api/commit.go", "hidingsLeftOut(asked, ops, snap.Clock())...)", "hidingsLeftOut(nil, ops, snap.Clock())...)", COMMANDS),
    Fault("Summary: a write's hidden records count as public", "summary/manifest/hiding.go", "records: of[property.Public], hidden", "records: records, hidden"),
    Fault("Members: the atlas rules their records out", "summary/manifest/hidden.go", "members = a.members\n", ""),
    Fault("Members: a proof rules their records out", "summary/manifest/judge.go", "\tj.rejoin()\n", ""),
    Fault("Embargo: an old manifest still rules out", "summary/manifest/hidden.go", "if c.hidden.until.Lapsed(", "if false && c.hidden.until.Lapsed("),
    Fault("Embargo: a restart loses the record's words", "summary/manifest/fold.go", "f.embargoes.First(), f.hidings", "0, f.hidings"),
    Fault("Embargo: a record that is shelved first is not covered", "storage/shelf/lapsed.go", "if source.Records == 0 {", "if true {", (sim("TestARecordThatIsShelvedRightAfter"),)),
    Fault("Embargo: an archive that cannot end it answers", "search/answer/answerer.go", " || a.Overdue(a.readerOf(j))", "", READERS),
    Fault("Reader: any member's token shows own records", "search/answer/reader.go", "j.From.Member() == a.cfg.Admission.Self()", "true", READERS),
    Fault("Reader: an ask with no token is a member's", "search/answer/reader.go", "return property.Public", "return property.Members", READERS),
    Fault("Source: new rows do not take its setting", "model/sources/write.go", "if moves || w.Stored == nil {", "if moves {", COMMANDS),
    Fault("Guard: a hiding is not noted", "node/api/sourceguard.go", "op.Record != nil && op.Record.HasAccess {", "false {", GUARDS),
    Fault("Guard: the records of 0.5.0 are not read", "node/api/sourceguard.go", "err == nil && !allPublic(snap, nil) {", "false {", GUARDS),
    Fault("Guard: a purge forgets the hidden ids", "storage/store/purge.go", "next.past.purged = purged", "next.past.purged = purged[:0]", GUARDS),
    Fault("Guard: a hidden row leaves a node of 0.5.0", "files/importer/guard.go", "p.archiveHides || len(p.notesOf", "p.archiveHides && len(p.notesOf", (Tests("testing/sourcetest", "TestNoHiddenRowLeaves"),)),
    Fault("Guard: a boat's word counts", "node/api/sourceforward.go", "sources.Write.HeldBackFromSender", "sources.Write.HeldBack", GUARDS),
    Fault("Guard: a hiding passes for holding back", "model/sources/write.go", "return wishes{own: value.Str}", "return wishes{own: value.Str, held: is.held}", GUARDS),
]
