# Two promises about the disk that the manual contradicted

**Found by** the listing of the promises (X10, X15).

| one page said | another said | settled |
| --- | --- | --- |
| With a mirror, either disk may be lost | The node takes writes while it fills a new mirror | Both hold, from the moment at which the mirror is in step. The help and the manual now name that moment |
| A node that is damaged at its start answers every request with 503 | It gives the `ready` metric | It gives the metric, which is the stronger promise, and the manual says so |

**What cannot be done.** Until the copy is complete, some acknowledged record is on the node's disk alone, and no rule about new writes changes that. Refusing them would guard nothing that is already stored,
and would stop a large archive's writes for hours. Writes wait for the mirror from before the node reports it in step.

**Test.** `mirror.TestOneSoundDiskIsEnough`, `mirror.TestANewMirrorIsFilledAcrossBrokenLinks`, `api.TestRecoveringNodeRefusesSearchesWithCoverage`.
