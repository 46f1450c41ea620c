#!/usr/bin/env python3
"""Takes out the fix of each bug that a seed once found, and checks that the test which keeps that bug then fails.

Run from the root of the repository. Arguments choose tests by a part of their name. The exit code counts those that still pass.
"""
import sys

from plant import planted, run_tests

SIM, FOUND, WITNESS = "testing/sim", "TestSeedsThatOnceFailed/found-", "membership/witness/"

# The seeds, the test's package and name, and the file with a text of the fix and what replaces it. Paths are under internal.
FIXES = [
    ("12", SIM, FOUND + "late-answer", "search/planner/search.go", "min(next, s.calls.nextExpiry, s.job.nextLook(now.Mono))", "max(next, s.calls.nextExpiry)"),
    ("263, 1295, 1598", SIM, FOUND + "wiped-and-set-to-anything", WITNESS + "recovery.go", " && w.unbound != 0 && ", " && "),
    ("1295", SIM, FOUND + "absent-on-unchecked-disk", "node/core/write.go", "store.Refused(applied) && !m.Witness.Status().Answers", "false"),
    ("1200, 2897", SIM, FOUND + "wiped-founder", "testing/sim/process.go", "OpenChain(n.disk.home,", "OpenChain(n.disk.data,"),
    ("1457", SIM, FOUND + "loss-during-reset", WITNESS + "recovery.go", " && (s.Own.p.Kind != pledge.Anything || s.Pending.p != nil)", ""),
    ("6353, 222465", SIM, FOUND + "left-alone-and-joined", WITNESS + "recovery.go", "w.vetted, w.sole = w.vettedByOthers, ", "w.vetted, w.sole = false, "),
    ("29893, 31939", SIM, "TestANodeThatStopsWhileItChanges", WITNESS + "pledging.go", "return next != nil && w.trusted()", "return false && w.trusted()"),
    ("29893, 31939", SIM, FOUND + "witness-just-started", WITNESS + "wardship.go", "m.asker != c.last.nonce && !c.poked", "false"),
    ("8067104", SIM, "TestANodeThatStopsWhileItChanges", WITNESS + "pledging.go", "len(w.witnessing()) > 0\n", "false\n"),
    ("292327", SIM, FOUND + "stray-messages", WITNESS + "wardship.go", "m.asker != d.asker || m.sent >= d.sent", "true"),
    ("333840", "summary/manifest", "TestTwoHistoriesOfOneIncarnation", "summary/manifest/release.go", "first + Version(now.Wall)%(lastCounter/8)", "first"),
    ("339608", SIM, FOUND + "released-by-recovering-members", WITNESS + "poll.go", "w.attested(m.ID), m.Admitted)", "m.Admitted)"),
    ("348743", "storage/store", "TestWhatARefusalSays", "storage/store/apply.go", "if err := s.skipFailedLocked(); err != nil", "if err := error(nil); err != nil"),
    ("352288", SIM, FOUND + "incarnation-used-twice", WITNESS + "membership.go", "newest > w.cfg.Publisher.Version()", "false"),
    ("371927, 372026, 377332", SIM, FOUND + "removed-member-confirms", "membership/roster/settle.go", "size, ahead := int(r.sizes[n-1]), ", "size, ahead := remain, "),
    ("the same", SIM, FOUND + "removed-witnesses-vouch", WITNESS + "pledging.go", "2*(agreed+w.departed(witnesses)) >= len(witnesses) ||", "agreed >= 0 ||"),
    ("the same", SIM, FOUND + "reset-unheard", WITNESS + "standing.go", "!ps.current || len(vouched)", "len(vouched)"),
    ("374272, 385680", SIM, "TestStories/unseen-back-to-alone", "node/core/roster.go", "err := m.Gossip.Submit(entry)", "var err error"),
    ("1060471", SIM, FOUND + "addendum-behind-slow-gossip", "transport/gossip/pull.go", "case p.addendum():", "case false:"),
    ("1155367", SIM, FOUND + "delete-on-an-emptied-disk", "node/core/member.go", " || m.Witness.RanBefore()", ""),
    ("9104917", "membership/witness", "TestLineage", WITNESS + "lineage.go", "e.Start <= seq", "e.Start >= 0"),
    ("9104917", SIM, FOUND + "token-used-twice", WITNESS + "lineage.go", "return w.reporter.era.fullName()", "return w.reporter.era.Incarnation"),
    ("309457688", SIM, FOUND + "write-during-change-of-kind", WITNESS + "rounds.go", "sets = [][]wire.NodeID{own.Witnesses}", "sets = nil"),
    ("600039284", SIM, FOUND + "write-during-change-of-kind", WITNESS + "rounds.go", "sets = [][]wire.NodeID{own.Witnesses}", "sets = r.sets"),
    ("600040131", SIM, FOUND + "witness-cannot-reply", WITNESS + "holder.go", "h.wholeTo != h.nonce", "false"),
    ("771300273", SIM, FOUND + "reset-while-a-write-waits", "node/core/ticket.go", " && !t.member.Witness.Status().Writes", " && false"),
    ("422646265", "storage/store", "TestEveryNumberOfAFailedGroup", "storage/store/apply.go", "plan.seq < s.offered", "false"),
    ("none", "storage/mirror", "TestADeleteWaitsForSearchesFromBefore", "storage/mirror/follower.go", "f.inherited-now.Mono", "0"),
    ("unrecorded", SIM, FOUND + "witnesses-removed-during-recovery", WITNESS + "pledging.go", "w.nextWatch = now.Mono //", "//"),
]

missed = 0
print("| seeds | test | without the fix |\n| --- | --- | --- |")
for seeds, package, test, file, old, new in FIXES:
    if not sys.argv[1:] or any(part in test for part in sys.argv[1:]):
        with planted(test, "internal/" + file, old, new) as overlay:
            fails = "--- FAIL" in run_tests(overlay, "./internal/" + package, "-run", test)
        missed += not fails
        print(f"| {seeds} | {test} | {'fails' if fails else 'PASSES'} |", flush=True)
sys.exit(missed)
