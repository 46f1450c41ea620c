# Three keepers in a group

**Status: current.**

## The problem

At 916b90f9 all eight members of a group kept its layers, and a planner used the nearest. Layers were 12% of an alliance's CPU, and 2 KB for each written record. Among 120 nodes the `kept` folders were nearly four times the stores.

**The limit** is one copy near each planner. Three copies leave 2.7% of the groups with none when 30% of the members go off at once, and those are replaced.

## The election

Each member sorts its group by what the manifests say, takes the first of each site, and fills up to three. Keepers were never trusted, so members need not agree.

| Rule | Why |
| --- | --- |
| The order is the line, the role, the time since which it has kept, and a hash | Every member sees the same order, so the first three never give up. A keeper that restarts goes last, and machines that stay on end up with the work |
| A line counts as the worst that it has been since the start | A grade that swings would move a whole share each time |
| With over 128 MB of layers, it counts as worse only after ten minutes | After 40 s of overload among 50 real archives, a spare began to fetch 2.2 GB, and layers rose from 59 to 237 KB/s a member. We take a keeper's grade for the cause, but had no metric that showed it |
| Only a site with a tenth of the members counts | A site is 15 ms wide. On real links many members are alone in theirs, and nearly all would keep |
| Ten minutes for a silent keeper, or one lease if fewer than two are left | A share takes minutes to fetch, and a reboot should move none |
| A new keeper says that it is learning | Owners must send to it at once, and planners should not probe it yet |
| A file says that a member has given up | No view is saved, so a restart of all would otherwise choose anew |
| A member of 0.5.0 stops others from giving up, but makes none take up again | Otherwise one member could make all fetch their shares, again and again |
| Under 28 members all keep | A member then holds half of all layers, or all, and spares itself those probes |

A faulty member can claim the best line and the longest service, and withhold. That costs its group one of three keepers. All three cost asks, and never a match.
When the number of groups doubles, one in eight of the new ones has no keeper for a moment. Its layers then come from their owners, so those of an owner that is down are missing until it returns.

**What failed.** Gossip's test of loss and one-way cuts had a keeper that could hear neither an owner nor the other two. Among ten keepers that had never happened. A keeper now turns to the spares of its group after four failures,
and a spare then follows that owner for a lease. Sources that were drawn at random still missed the one that worked, so they take turns.

## At 60 billion

`go -C experiments run ./format/keptsum` adds up each group's share of the 1,000 archives, by the [sampled tiers](tiers.md#what-a-keeper-holds-at-60-billion) of 1 to 67 million records. It assumes that larger ones take as much for each record as that.

| GiB at a keeper | After a load | With 40% more, after long writes |
| --- | --- | --- |
| By typical archives | 1.4 to 1.8 | Up to 2.6 |
| If all were like the most widely spread | 2.2 to 2.9 | Up to 4.1 |
| By the tiers of [50 real archives](true-density.md), of 1 to 765 million records | 1.35 to 1.70 | Up to 2.4 |

So the limit of 2 GiB would have dropped filters. It is now 6, which leaves room for folds that are held twice. No tier was built for the first two rows, and the figure for 67 million typical records is that of a wide archive with few visits a word.

## Contenders

The manual had 55 contenders for a page at 60 billion, from a sample whose floors came from 1% of the records. A model that draws matches from the corpus's own rates gives 59 with such floors, and **41** with true ones.
At 100 million it gives 110 for `known` and 32 for `pair`, where the real code has 105 and 28.

## Measured

One run each, on four shared cores that were overloaded, so **no CPU time or passing rate could be compared.** No checked answer was wrong. The second column has the [slower pace](fewer-versions.md) too.

| 260 simulated members on the `profile` links, 520 searches a second | 916b90f9 | Now | A prototype of the pace alone | A prototype of three fixed keepers alone |
| --- | --: | --: | --: | --: |
| Good answers, % | 98.46 | 98.22 | 98.61 | 98.10 |
| Requests a search | 8.9 | 9.5 | 8.8 | 9.5 |
| KB/s that a member sends: layers | 19.8 | 13.5 | 16.1 | 7.7 |
| Gossip | 11.2 | 8.1 | 9.5 | 11.2 |
| Witnesses' calls | 0.16 | 0.43 | | |

```sh
tidebench abridge c260 --nodes 260 --records 2000000 --seed 5521
tidebench simulate c260 --links profile --rate 520 --lead 60s --duration 8s --down 30
```

**Layers fell by a third, where the prototypes foretold two thirds.** The run is timed in the alliance's second minute, when keepers on poor lines begin to hand over. That this explains the rest is a guess.
Witnesses now call a busy ward that writes seldom, since its beat gets 15 s old.

**With 30% of the members off, the aim of half as many requests again was missed.** They rose from 9.5 to 50.5, of which probes were 3.2 for 1.7, and no answer was complete.
916b90f9 also completes none on real nodes with so many off, since absent archives that have lost their witnesses may match anything. How many of the asks are for that, and how many for missing keepers, was not measured.

Among 28 real nodes, none gave up while one ran 916b90f9, and that one found all fresh. Within a minute of its upgrade, 16 had.

32 real nodes were loaded with 916b90f9 and restarted with this code, and 20 gave their layers up, which leaves three in each group. A member then sent 5.6 KB/s of layers for 16.7, and took in 2.3 versions a second for 4.7.
Both runs were overloaded, and acknowledged under 4% of their writes, so those are no steady figures.

With three copies in place of eight, large layers may go twice as fast for less traffic in all: up to 32 MB/s, so that 6.7 GB leave the largest archive in under four minutes. That is arithmetic, and was not run.
