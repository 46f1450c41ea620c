# What an ask costs a head and its shelves

**Status: current in part.** [Waking less](waking-less.md) changed the rule for threads.

At the density of 60 billion records, an ask of `subject` hardly read the disk and still took 2.3 ms of CPU, against 0.3 ms in one busy process. Two thirds of the machines' busy time was the kernel's.
A head gets about 100 asks a second and a shelf fewer, so each message finds its process asleep. We counted what waking it costs.

**Method.** Four archives had 900,000 `field` records, and three of them three shelves each, with two copies. All ran on four cores, in one network namespace with an MTU of 1,500. Searches went only to the fourth, so heads planned nothing.
`perf stat` counted system calls, `schedstat` wake-ups and CPU, and `ss` segments, over 7 s of `subject` with no writes. An ask made 2.1 calls. Counts include what idle processes do.
**The machine was shared, and lost up to a quarter of its time to its host.** All times were several times the usual, so trust the counts, and the times only side by side.

## The roofline

With two calls in a row, an ask has five arrivals: the ask, two calls and two replies. Each needs one wake-up, and one wait, one read and one write. That is **5 wake-ups and about 16 system calls**.
A call has 450 bytes and its reply 2.5 KB, so 3 segments would do. We saw 3.4 with data and 0.9 bare acknowledgements. Copies are of a few KB, and were under 3% of a shelf's profile. So packets and copies were near their floor, and wake-ups were not.

## Each change

These are one run each at 150 searches a second, for an ask with its calls.

| | System calls | Of which `futex`, `nanosleep` | Wake-ups | CPU, ms |
| --- | --: | --- | --: | --: |
| 916b90f9 | 82 | 19, 22 | 49 | 13.1 |
| The sender writes, by raw calls | 56 | 10, 6 | 27 | 8.1 |
| And every process has one thread | 32 | 1, 1 | 10 | 6.3 |

1. **An ordinary system call wakes Go's monitor,** which then naps for 20 µs at a time until the process is idle. It made over half of all wake-ups. The links between members knew this already, and the link to a shelf now shares their raw calls.
2. **Each frame woke a goroutine to write it.** Now the sender encrypts and writes, if the connection has been quiet for 200 µs. A busy one still has the goroutine, so frames share writes as before. The two were measured together.
3. **With two threads, each message wakes both.** Go starts a second to look for work whenever one stops polling the network. Heads and shelves had two, or three for each core, only because page faults held threads.
   A tuned process now rests on one thread while it uses under a fifth of a core. It has them back at two fifths, or at once for a queue, a long search or a command. One that has its machine to itself never rests, since only latency matters there.

As built, in turns, at 80 searches a second:

| | System calls | Wake-ups | CPU, ms | Good answers |
| --- | --- | --- | --- | --- |
| 916b90f9 | 92, 109, 106 | 60, 68, 71 | 17.4, 14.6, 14.1 | 99.8, 97.8, 99.8% |
| Now | 54, 55, 55 | 23, 29, 30 | 9.1, 9.9, 9.8 | 98.7, 96.2, 99.7% |

Heads rested. Some shelves did not, probably since a call that has waited 10 ms counts as a queue, and this machine often stood still for that long.
The refusals that we read were for lag, at the one planner. We did not show that the difference in good answers is chance.
Each program's head also ran with the other's shelves, and none of 412 checked answers was wrong. No byte on the wire has changed.

What is left is five times the roofline in wake-ups, and twice with one thread. At one search a second, a shelf still woke about 35 times a second, for its survey, its scrub and the monitor after each.

**Not built.** Searching on the goroutine that reads the connection would spare a hand-over, but no wake-up: on one thread there is none, and on two Go wakes the other anyway.

## A shelf that is slow now and then

A hedge that wins cancels the slow call, so that call's time was never learned. The client kept choosing the slow shelf until the budget of hedges, one call in 20, was spent. The rest then waited.
It now counts how often a shelf is outrun, and avoids one that loses a call in five. We did not avoid it after two losses: cold reads are outrun by chance, and each change of copy spoils two caches.

In virtual time, one of two shelves held a share of its replies for 200 ms. The figures are the p99 of 1,000 searches, a tenth of them counts, from the start of the fault.

| Share that is slow | 100% | 45% | 20% | 10% | 3% |
| --- | --: | --: | --: | --: | --: |
| Before | 200 ms | 200 | 200 | 5 | 5 |
| Now | 5 | 5 | 0 | 5 | 5 |

The slowest search took 100 ms, which is how long a count waits before it is hedged.
