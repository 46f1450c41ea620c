# Honest proofs about a refilled node are rejected

**Found by** `.ci/upgrade paired`, the upgrade from 0.4.0 under load. It shows in some runs only.

**How it showed.** A paired node was wiped, refilled and answered again. Some 1.5 s later, planners of both releases logged
`proof about member 3: not made by its owner` against five other members. The run stopped there, so its answers were not judged.

**Cause.** Not known. Keepers may still hold layers from before the refill. Whether 0.4.0 alone has this is untested.

**Fix.** None has been tried. Until there is one, that upgrade runs among the races, and not in `.ci/run`.

**Test.** `bugs/run honest-proofs-rejected`.
