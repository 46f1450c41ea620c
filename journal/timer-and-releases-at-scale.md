# What the timer and the releases gain among 1,000 nodes

**Status: a record** of the code of its time.

[Stopping the lookout's timer](write-order.md) and [releasing records lazily](releases.md) were each measured on at most 100 nodes, where `field`'s writes hid the gain.
A study of 0.3.0 had put the timer at 12% of all CPU, and a remote client at 14 to 32% more.

All runs had 1,000 nodes on 30 cores of an otherwise idle EPYC, `field` with its writes, trials of 10 s, and one driver for both programs. 0.3.0 and the new program took turns, three times each.

## CPU at 900 searches a second

10 million records, seed 9203, and e0e4e690. Each turn had a remote client, a local one twice, and a remote one again. None of 5,022 checked answers was wrong.

| ms of CPU a search: median (range) of six trials | 0.3.0 | New | Ratio |
| --- | --- | --- | --- |
| A client on the node's address | 22.3 (21.6 to 23.8) | 18.5 (17.9 to 18.8) | 0.83 |
| A remote client | 24.0 (23.0 to 24.3) | 19.4 (19.3 to 20.7) | 0.81 |
| What being remote adds | 1.7 | 1.0 | |

A local client causes no releases. So the first row is the timer's gain, 17%, though it includes the moves of code into `core` and `link`, which were meant to be neutral.
The releases gain about 0.7 ms, or 3%, which is within the ranges. **We had expected far more:** the 14 to 32% was of eight nodes with no writes. Here most of the CPU does not depend on the searches at all.

## The highest passing rate

20 million records, seed 8117, remote clients, and 9331fce6, which had the first form of the releases. None of 14,487 checked answers was wrong.

| Turn | 1 | 2 | 3 |
| --- | --- | --- | --- |
| 0.3.0 | 1,350 | 900 | 1,350 |
| New | 1,350 | 1,350 | 1,857 |
| ms a search at 900: 0.3.0; new | 24.3; 20.6 | 27.8; 22.8 | 24.3; 21.2 |

The medians are equal, so **no gain in rate is shown.** The host stole CPU in the second turn of both, and in the new program's first. The trial at 1,519 followed two overloads, and failed for both.
From 600 to 1,350 searches a second the new program goes from 15 or 17 cores to about 25. So about 8 cores are fixed, and each search adds about 12 ms. The [manifest's format](manifest-format.md) attacks both.
