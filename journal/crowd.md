# A crowd: why 1,000 nodes failed by a hair, and what is left

**Status: current.**

A **crowd** is over 256 nodes that `cluster up` starts on one machine. The target is three times the rate of 0.3.0. **It is missed: 2.3 times.**

## The problem

[Before](whole-machine.md), 1,000 nodes always passed 2,000 searches a second, and had 98.3 to 99.6% good from 2,400 to 2,800, with up to 5 cores idle. Some writes took 1.5 s.

## The rate

0.3.0 against 1034a057, in turns: 30 cores of a virtual EPYC, 20 million records, seed 8237, `bench/field.sh --soak 30 --find R --seconds 8`. None of 7,137 checked answers was wrong.
That commit also has the register, new tiers, and a new planner and admission, so the gain is not all from this page.

| | Highest passing rate | Good there | The next rate up, and good there | CPU a search | Requests a search | Load |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 1,250, 1,407, 1,250 | 99.2, 99.1, 99.9% | 1,407: 95.6%; 1,563: 94.8%; 1,407: 90.5% | 20 to 21 ms | 23 to 25 | 116 s |
| 1034a057 | 2,875 each time | 99.9, 100, 99.3% | 3,163: 95.2, 97.9, 95.7% | 9.6 to 9.8 ms | 16 to 17 | 154 s |

By turn that is 2.3, 2.0 and 2.3 times. On another seed and host 0.3.0 passed 1,650, against which it would be 1.7. Nothing ran for ten minutes, at 100 million records, or on other traffic.
In two of the new turns, up to 16 searches of a trial were refused as `unreachable`, with no node down. We did not find why. The trials below, of an earlier commit, had none.

## Three causes

**A wave of versions.** A busy node signed one pace after its first uncovered write. When writes resume after a pause, as they do at each trial, all 1,000 therefore sign 9 s later, and every 9 s from then on.
We reckon that at over 20 CPU seconds within about two. We found it by reading the code, and saw it only in a test. A node with steady writes now keeps to its own slot. No trial's timeline has shown a wave since.
It also means that earlier trials of 8 s paid for only part of their versions.

**The sweep of client sockets was back.** Its timer starts when two connections write one record within 50 ms, which grows with the square of the rate. Among 280 nodes it took 1.7% of the CPU, apart from its 50 wake-ups a second.

**A held write was then overtaken.** Admission held it before it had named its records. One run had 114 such refusals beside 99 for overload. Up to four short writes now wait in their turn.
Near capacity 0.1 to 0.5% of the writes are still refused as overtaken. We did not measure this change by itself.

## What each change gains

280 nodes on 8 cores of a busy machine, with half of them changed. With no change the halves differed by 6.5%, which is allowed for. Shares are of all CPU, from one run each.

| Change | Gain | Kept |
| --- | --- | --- |
| Making a heap's pages huge again. After a load only 18 of 44 MB were | 3.8% with all of them. As built, only for pages that are three quarters in use, it costs 0.4 to 1% | In a crowd |
| One `epoll` call for a sweep, made when a message has woken the node anyway | 1.1% became 0.2%. With the next row and the asynchronous syncs, a node's threads ran 93 times a second for 160 | Yes; the timing in a crowd |
| Raw system calls at the clients' port, which leave Go's monitor asleep | The monitor's 5% became 3.3 to 3.7%. Syncs and timers still wake it | In a crowd |
| Checking heads by `math/big` | 9.1 µs for 9.2, but no garbage, and a key is one array | Yes |
| Fewer allocations and pointers for heads, kept layers, certificates and idle tasks | Each too small to measure | Yes |
| Syncs by Linux's asynchronous I/O | None. The nodes saved 5%, and the kernel's threads took it | `experiments/crowd/asynchronous-syncs.patch` |
| Rabin-Williams in place of RSA | A check takes 15% less, where we expected half. Hashing is a third of it | `rabin-williams.patch` |
| Profile-guided optimisation, again | None: 0.99 by the profile, and 1.03 by CPU time | No |
| `GODEBUG=gcshrinkstackoff=1` | Within 1% | No |

Scheduling cannot be tried on halves. These are 1,000 nodes with 20 million records, seed 6113, one start for each row, in this order. The second column shows how much the host's speed moved.

| | Cores at 1,500 a second | At 3,000: good; writes acknowledged | p50, ms | Addenda a second, for each member | At 3,700: good; writes |
| --- | --: | --- | --: | --: | --- |
| Rounds of witnessing as they come | 21.1 | 94.6%; 87.9% | 35 | 8.9 | 89.1%; 64% |
| **Rounds up to 500 ms apart under strain** | 18.9 | 98.1%; 99.4% | 27 | 5.7 | 89.1%; 71% |
| And waves that double whatever the lag | 19.2 | 98.6%; 99.9% | 20 | 5.9 | 91.0%; 84% |
| Those, and naps of up to 12 ms, so that messages gather | 20.7 | 98.1%; 99.8% | 45 | 5.4 | 92.2%; 88% |
| Or of 25 ms | 21.1 | 95.3%; 94.3% | 69 | 5.4 | 89.7%; 60% |
| No naps, and admission lets twice the lag stand | 21.6 | 98.5%; 99.8% | 43 | 4.9 | 81.2%; 85% |

Spaced rounds are in the product, for a crowd whose asks wait over 0.4 ms. They spare over a third of the witnesses' work, and a write's p50 is then 100 to 300 ms. The first row ran straight after the load, so the table may overstate their gain.
The rest are in `naps.patch`, whose one line in `link/lag.go` must be applied by hand. The waves and the looser admission may each be worth a few percent, which one run cannot show.

**Wrong guess: gathering messages would halve the cost of waking.** Near capacity the run queue gathers them already, and a nap that finds nothing is one more wake-up.

## What is left

19 cores at 1,500 a second and 28.3 at 3,000 make about 6 ms a search, and **9 cores that do not depend on the rate.** By the profiles of smaller crowds, most of those are 111 versions a second at each member, with their frames and layers.
Three times needs about 3,750 a second, and so half of that part. Tuning will not give it: a version takes 27 to 44 µs, of which its signature is a third and the rest is cache misses.
It needs fewer versions at each member, which the 12 s within which a write must show now forbids.

At 10,000 members each would take in 1,100 versions a second: about 5% of a core and 1 MB/s, or 500 cores in all. Members would have to follow only some owners, and ask keepers about the others.
