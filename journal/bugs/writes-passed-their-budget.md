# Writes, listings and patches took more than their budget

**Found by** the designers (K27, X16), and as leads by the independent tester of the HTTP port.

**How it showed.** Each figure is the peak of anonymous memory of a lone node, in one run. A watch ended the node at 3 GB.

| | before | after |
| --- | --- | --- |
| A bulk of 256 MiB | up to 1.3 GiB | 413, unread |
| 40 `/list` with `whole` at once, over records of 3 MB | ended | 590 MiB, all answered |
| 120 `PATCH`es of a few bytes at once, to such records | ended | 765 MiB, all answered |
| 63 MiB in 95 records, of words that seldom repeat | 2,270 MiB | 595 MiB |

**Causes.** A write that needed more than the budget ran alone, in place of being refused. A listing and a patch were charged for their bodies, and not for the records that they read.
Summaries were made of a fixed number of records at a time, however large. And every link repeats the `Host`, which could have a megabyte.

**Fix.** One write may have only what fits the budget, and the 413 names `--memory-mib`. The stored bytes that a patch will work on count as if it had sent them, and a listing is [charged as it grows](list-holds-loads.md).
A batch of records to summarise also ends at a bound on its text, properties and boxes. A `Host` longer than any name is a 400.

**Cost.** By default a write may have 64 MiB, which is what was always promised, and no longer 256. Patches of large records wait behind loads. Each patch reads its record once more.

**Under a cap.** With `GOMEMLIMIT` at 900 MiB and a watch that ends the node at 1 GiB, the scripts of port-5, -8, -9, -10 and -13 peaked at 714, 28, 91, 28 and 654 MiB. No run had a cgroup's limit.

[Some bulks](distinct-words-memory.md) were cured later.

**Test.** `api.TestTheLargestWriteFitsItsBudget`, `TestSmallRequestsThatReadLargeRecordsWaitForMemory`, `TestAHostThatNoNameCouldBeIsRefused`,
`summary.TestFewRecordsOfManyWordsOrBoxesAreSummarisedInBatches`.
