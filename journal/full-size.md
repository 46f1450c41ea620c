# Full size: the new planner, register and shelves on separate machines

## The questions, written before each run

**A billion records, all mirrored.** Do the new planner and take-over hold between real machines, at 2,000 searches a second?
One machine cannot say. Its 2,000 processes need about 260 GB of memory and 300 GB of disk, and one kernel has no machine that is slower than the rest, which is what failed [last time](ten-billion.md).
We expect about 25 ms of CPU a search with mirrors, and most of a core on each machine for its network. So 4,000 a second needs about 300 cores.

**One archive of 3 billion records.** Does one head with 64 shelves answer 2,000 asks a second, and bear the loss of a shelf?
Its two copies take 900 GB, where our machine has 70. It held 40 million at most, which says little about the head's folds, or about the slowest of 64 machines.
At 14 GB a shelf, 64 machines of 16 GiB are the fewest that hold it in memory.

**The billion again.** The first run missed for causes that no run on one machine had shown: stalls taken for thin uplinks, layers sent again, a storm of dials, and saturated machines. Do their cures hold?
The median machine was 61% busy, and some have only half of its speed. So this run has 108 servers, for 72.
