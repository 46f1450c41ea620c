# A purge at a head that is cut off fails slowly, and points to its shelves

**Open. Found by** the [independent check](../check-of-queues-and-absences.md), three times, with `experiments/check/seams.py`.

**How it shows.** A node with two shelves was cut off from the other members, and had queued writes. Its shelves ran and could be reached.
`purge` did the node's own records, stood still for three minutes, and exited with 1. It said that it needs the node, any mirror and every shelf, and nothing of witnesses. Nothing was lost, and later purges ended once the line was back.

**Cause.** Not traced. We take it that the shelves' work needs entries in the log, which the witnesses must store.

**What to do.** Run it again when `/readyz` is a 200.

**Test.** None.
