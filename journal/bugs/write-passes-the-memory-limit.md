# A write passed a small limit on memory

**Found by** the tester of networks (networks-6).

**How it showed.** Under a hard limit of 256 MiB, a bulk of 56 MiB took 360 MiB, and sixteen of 4 MiB took 270. A container would have been killed.

**Cause.** Any node took 64 MiB in one write, and the budgets of requests came to 608 MiB whatever the limit.

**Fix.** Each budget has a share of the limit, and a write that does not fit gets a 413. That gives up "at least 64 MiB" under 640 MiB. Building the segment on disk would keep it, but a write is all or nothing, and is parsed whole first.

Peak anonymous memory in MiB, for records of 40 words, one run each. The limit was `GOMEMLIMIT`, and no real cgroup was used.

| limit | the largest write | 16 of 4 MiB at once | a load by the largest writes, two at once |
| --- | --- | --- | --- |
| 128 | 122 | 133 | 204, for 600 MiB |
| 256 | 233 | 235 | 318, for 600 MiB |
| 512 | 369 | 383 | 411 for 600 MiB, and 469 for 2,000 |
| 768 | 491 | 567 | 574, for 2,000 MiB |

**Merges** took about 500 MiB whatever the limit. Under 2 GiB each segment now counts for more, so that a merge takes about a quarter of the limit (`store.TestLittleMemoryMakesSmallerMerges`). Searches then look in more segments.

**What is left.** A segment that was made with more memory is still rewritten whole, and a shelf's merges have no budget. 512 MiB is the least limit that held. A node that also holds 1,000 members' manifests, or serves large pages meanwhile, was not measured.

**Test.** `api.TestTheBudgetsTogetherStayWithinAHardLimit` and `TestANodeTakesNoWriteThatItsMemoryCannotHold`.
