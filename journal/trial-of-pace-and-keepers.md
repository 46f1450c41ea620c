# A trial of the slower pace, fewer keepers and the upgrade

**Status: a record** of d2948c5d against 916b90f9, by someone who wrote none of it. The machine and its disk were shared and busy, so **no passing rate could be found**. Each figure is one run.
None of 18,023 checked answers, in 38 runs among 120 nodes, was wrong.

## A gap in the lease

The alliance of `sim.newPaced` has 100 members, of which ten are busy, with their versions spread over the pace. All ten met each fault at once, and 272 searches followed for a word that nobody holds.

| Fault; delay for each hop of gossip | Incomplete at a pace of 20 s | At 4 s |
| --- | --: | --: |
| Killed; none | 0 | 0 |
| Killed and started after 2 or 6 s, or rebooted after 5 s; 0.1 s | 0 | 0 |
| Frozen for 5 or 8 s; 0.1 s | 0 | 0 |
| None, with 10% of the messages lost; 0.3 s | 0 | 0 |
| Frozen for good, with 2% lost; 0.1 s. With none lost; 0.3 s | 0 | 0 |
| **Frozen for good; 1 s** | **20**, from 8 to 13 s later | 0 |

The pace leaves 3 s of the lease beyond the time to spread, and witnesses take 6 s to list a frozen node. Leaving 6 s brought the 20 down to 2, so it is no whole cure, and was not taken.
To repeat it, set `GossipDelay` to a second beside `Lag` in `newPaced`, and run `TestBusyNodesOfALargeAllianceAreRuledOutWheneverTheyStop`.

## 120 real nodes on 7 cores

They began with 1.5 million records, and grew by the runs' writes. The builds took turns on the same folders, for 15 s at each rate. Each cell has the good answers and the acknowledged writes in percent, and the cores in use.

| A second | 916b90f9 | Now | 916b90f9 | Now |
| --- | --- | --- | --- | --- |
| 700 | 99.5; 99.4; 5.1 | 89.6; 64.5; 5.1 | 91.3; 81.4; 5.5 | 100; 100; 5.1 |
| 1,100 | 86.1; 46.6; 5.3 | 94.1; 65.6; 5.4 | 89.4; 48.3; 5.6 | 95.7; 76.6; 5.9 |
| 1,600 | 73.7; 23.2; 5.1 | 82.9; 35.9; 5.6 | 79.8; 16.9; 5.4 | |

A member took in 6 to 11 versions a second, for 18 to 23. While all ran, none of the five members that were watched saw another fall silent. The median lag was above the threshold of 0.2 ms in every run with writes, so the threshold itself was not tried.

## Members off

| Killed, and cut off | Good answers, %: 916b90f9 | Now | Requests a search: 916b90f9 | Now | Writes, %: 916b90f9 | Now |
| --- | --: | --: | --: | --: | --: | --: |
| 2% | 89.3 | 88.1 | 4.7 | 5.0 | 99.9 | 100 |
| 10% | 82.7 | 78.3 | 4.8 | 5.4 | 95.5 | 100 |
| 20%, for 12 s | 74.3 | 67.6 | 4.8 | 5.7 | 92.9 | 100 |
| 10%, with the same searches and no writes | 81.2 | 77.7 | 5.4 | 5.5 | | |

**Absent archives spoil more searches than they did.** In the last row the loss is in searches of several words: `pair` fell from 82 to 24%, `quote` from 77 to 33%, and `known` from 71 to 29%, while `rare` stayed at 74%. No group had lost all its keepers.
The likely cause is the longer pace: a busy node that dies leaves more of its writes out of its tiers, which alone tell that two words share no record. With the kill after 23 s without writes, those three kinds were back at 80, 67 and 68%. Killed again after 15 s of writes, they had 16, 23 and 9%.
Those two runs had 78.6 and 74.6% in all. In both, no search of `latest` was good, which was not explained. And 916b90f9 had `pair` at 27% too, in one run that was overloaded.

All three keepers of one group and two of another were killed, while a third group's restarted in turn every 8 s. Over 50 s, 91.7% of the answers were good, with 5.7 requests a search. Each of the two groups then had two running keepers.

Among 260 simulated members on the `profile` links, at 260 searches a second, 98.55% were good for 98.79%, with 8.8 requests a search for 8.1. A member sent 12.6 KB/s of layers, for 9.6, in the alliance's second minute.
With 10% down **neither build gave a good answer**: a running node had lost its witnesses. Requests were then 10.8, for 9.8.

## The upgrade

Thirty nodes were upgraded one at a time under the history checker, half of them by a kill. None gave its layers up until the last had been upgraded, and 18 had 70 s later.
Among 39,431 judged searches and 22,819 writes, every check held but `on time`, with 74 violations. The nodes shared two cores with compilers and simulations. The first five, which the verdict prints, came before any upgrade, with stalls about as long as their lateness.
That run was not repeated on quiet cores.

The 120 nodes were upgraded at two a second, with 82% of the answers good meanwhile. They later went back to 916b90f9 together, and forward again.

**Not tried:** `TIDEWATER_TUNING=off`, mirrors, clones amid a change of witnesses, and sets of witnesses that shrink over time.
