"""Faults in the steps of core.Write."""
from fault import STORIES, Fault, Tests

TESTS = (STORIES,)
UNWITNESSED = (Tests("node/core", "TestAWriteThatNoWitness|TestAWriteThatCannotBeSent"),)

FAULTS = [
    Fault("Admitting: the pledge is not asked", "node/core/writestore.go", "m.Witness.Admit(w.records, w.mayQueue); err != nil {", "m.Witness.Admit(w.records, w.mayQueue); err != nil {\nw.release = func() {}\n}\nif false {"),
    Fault("Admitting: the mirror is not asked", "node/core/writestore.go", "err = m.Leader.Admit(together);", "_ = m.Leader.Admit(together);"),
    Fault("Admitting: the summary is not widened", "node/core/writestore.go", "w.widened, w.state = w.widen(),", "w.widened, w.state = m.Publisher.Widen(nil),"),
    Fault("Storing: a large write does not widen the summary", "node/core/writestore.go", "return p.WidenBy(outline)", "return func() {}", (Tests("node/core", "TestAWriteOfAnySize"),)),
    Fault("TurnedAway: a batch is tried again after it had its place in the queue", "node/core/writestore.go", " || w.queued", "", (Tests("node/core", "TestABatchThatLetLater"),)),
    Fault("Stored: a delete does not wait for searches", "node/core/writestore.go", "w.searched = now.Mono + m.Answerer.Deleted(", "_ = m.Answerer.Deleted("),
    Fault("Stored: a repeated delete does not wait", "node/core/writestore.go", " && !errors.Is(w.err, store.ErrNotFound)", ""),
    Fault("AwaitingMirror: its failure is ignored", "node/core/writewait.go", "case receipt.Err != nil:", "case false:"),
    Fault("AwaitingMirror: the witnesses are told first", "node/core/writestore.go", "\t\tw.ship()\n", "\t\t_ = w.commit()\n\t\tw.ship()\n"),
    Fault("AwaitingWitnesses: skipped with a mirror", "node/core/writewait.go", "\tcase w.quorum:\n", "\tcase true:\n"),
    Fault("AwaitingWitnesses: their failure is ignored", "node/core/writewait.go", "\tcase err != nil:\n", "\tcase err != nil && false:\n", UNWITNESSED),
    Fault("AwaitingWitnesses: a write that gives up succeeds", "node/core/write.go", "}\n\t\tw.endUnacknowledged(witness.ErrUnwitnessed)", "}\n\t\tw.state, _ = Ended, witness.ErrUnwitnessed", UNWITNESSED),
    Fault("AwaitingLeases: they count as known", "node/core/released_mirror.go", "ends); !known {", "ends); !known && false {"),
    Fault("Holding: leases are not waited out", "node/core/holds.go", "w.receipt.Held, w.leased)", "w.receipt.Held)"),
    Fault("Holding: a review ends the wait for the node's searches", "node/core/holds.go", "min(w.searched, now.Mono+m.Answerer.Held(now, w.token.Seq, w.deleted...))", "0"),
    Fault("Holding: a review ends the wait for the mirror's searches", "node/core/holds.go", "min(w.receipt.Held, receipt.Held)", "0"),
]
