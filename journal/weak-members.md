# Planning around weak members

**Status: current.**

With [one planner](one-planner.md), 83% of the answers of 1,000 archives were good on the profile's links. We gave the simulation a `--trace` of every search, sorted the bad ones by cause, cured the largest class, and repeated.
**Few were the planner's choice between an ask and a proof, so hints were not built.** Most came from the twentieth of the machines that halt, and the seventh on thin lines.

## Results

Each row is one run of 3 s with 100 million records, and 2,000 searches a second with their writes. No answer was wrong. All had the tiers of entry format 1.

| Links | World | Build | Good | Requests; KB | Asks for a rare word |
| --- | --: | --- | --: | --- | --: |
| `profile` | 11 | Before, with a shorter set-up | 83.0% | 56; 144 | 40 |
| `profile` | 11 | Cures 1 to 3 | 90.7% | 58; 145 | 31 |
| `profile`, mirrored | 11 | Cures 1 to 5, handing over from 48 targets | 96.7% | 58; 149 | 29, to 21 archives |
| `profile` | 21, not tuned on | All but the last form of 6 | 94.1%, and 68.1 with 2% down | 55; 149 | 29 |
| `thin,fast=30` | 22, not tuned on | All | 94.0% | 50; 129 | 14 |

The 21 stopped nodes of world 21 include the sixth largest archive, which a fifth of the searches needed. None of them was stale.
Among 260 mirrored archives with a million records, three new worlds gave 99.3, 99.6 and 99.4%, and 98.9, 99.3 and 99.6 with 2% down. That was 97.1.
Without mirrors they gave 97.2, 98.9 and 98.3, and 92.8, 89.7 and 96.2 with 2% down. On `thin,fast=8` they gave 99.4, 99.3 and 98.8.
A run costs 15 to 80 CPU minutes, so the cures were not measured one at a time. The figures below are of the class that each was aimed at.

### Real processes

`bench/links.sh` with 100 nodes, 300,000 records and 50 searches a second on `thin,cut=4`, for 30 s in turns, on six shared cores. None of the 8,970 answers was wrong.

| | Good, % | Writes acknowledged, % | A node's KB/s |
| --- | --- | --- | --- |
| 0.3.0 | 79.1, 66.7, 66.9 | 86, 81, 80 | 51, 61, 67 |
| This build | 84.8, 65.3, 73.6 | 99.6, 96, 97 | 57, 151, 147 |

**That is a small gain, and none in one turn.** Each turn begins 10 s after a restart of all. In the last two, a node sent about 100 KB/s of layers, against 24 in the first, and the emulator was 3 to 4 ms late.
We did not find out why. Under 256 members, nodes also fetch whole filters, at up to 1 MiB/s whatever their lines.

## The cures

| | Cause | Cure | Its class, before and after |
| --- | --- | --- | --- |
| 1 | A node passes on as much gossip as it takes in, and its mirror took all news through it. That filled a geostationary uplink | A neighbour under 4 Mbit/s or over 560 ms is a last resort, and is excused from notices. Rings pass over relayed and remote successors | Among 260, such a node sends 8 KB/s under writes. In the first run at 1,000, the worst was missing from 0.3% of the searches |
| 2 | A pair talks once in many seconds, so nobody knew who was slow | A machine that halts, or finds a poor uplink, tells its distant peers. They prefer other copies, keepers and relays, and ask it 250 ms sooner | Not measured apart |
| 3 | Admission took each halt for an overload, and ended searches 500 ms early | A planner that halts by habit, has little to do and hears calm peers ends three usual waits early | Slow planners: 22% good, then 59 to 70. About 1 in 100 of theirs is over 100 ms late, as before |
| 4 | Wide searches do not fit a poor line, and each round costs a halting machine one more halt | The node hands them to its mirror | Poor lines: 84% without mirrors, and 98.8 of those handed over. Slow machines: 89% of those handed over, and 65 of the narrow ones that they kept |
| 5 | After one failed search, a planner shunned its near keepers for good. A narrow search waited behind the 800 asks of a wide one | Doubt of a distant keeper lasts 3 s. A search's later asks are deferred | Not measured apart |
| 6 | A search for a known record has bounds that look tight and outrank nobody. It asked hundreds with 250 ms left | Bounds count as loose once eight replies have belied them | In the traces that we read, nearly all asks now leave by 300 ms |

A search is handed over on the members' link, and not the mirror's own, for its datagrams, parity and pacing. A roll call beside it shows within two round trips whether the mirror runs.

## Stalls that passed for a thin uplink

On 72 virtual machines with gigabit links, 190 of 1,000 nodes found a limit, down to 59 KB/s, and some queued 64 MB. A stalled machine holds up its pings, which looks like a queue.
Its timers are late too, so it sends less than its rate, and each cut starts from what it sent. `simlink` now has such a machine, which is asked for 16 Mbit/s:

| Answered | Half of its time stolen | Packets held for 30 ms on average, and no halt |
| --- | --: | --: |
| As it was | 1% | Not run |
| A cut needs two soundings in a row. True lines then dropped up to 13% | 57% | Not run |
| In place of that, a late timer doubles the rate and stops cuts for a second | 100% | 53%, and 1% at 60 ms |
| **As built:** waits that cuts do not cure are also undone and allowed for | 100% | 100%, and 89% at 60 ms |

The price: when a true line fell from 20 to 4 Mbit/s, the gauge took that for noise at first, and the line dropped 27% of ten seconds' packets. The cure has not been measured on those machines.

## Wrong guesses

- That a slow machine gains nothing by handing over, since it still halts twice. It gains most.
- That admission's own mean wait would do as the usual one. It is weighted by bursts of asks, and gave margins near 300 ms, with 34% good. The link now works it out from the halts.
- That sharing the keepers' layers would make the simulation much quicker. It took the heap from 28 GB to 10, or 17 with mirrors, but over half of a run is still the set-up.

## What is left

- **Slow and stalling planners** cost 2.0 of the 3.3 points with mirrors. Sound offices and universities had 99.5%. The models behind the targets had only sound planners.
- **Without mirrors, a search that needs a stalled archive fails.** With slow archives that is 3.6 of the 6 points on `thin`.
- **A geostationary node cannot lead a busy archive.** Among 1,000 pairs the register sent 46 KB/s a member, and the line has 31. The mirror would have to lead.
- **Downlinks are not paced.** Poor planners with no mirror complete 85%.
- **An idle member of 1,000 sends 12 to 13 KB/s** in its first minute on `thin`, of which 9 are gossip. Notices of every second beat might save 1, and were not tried.
- Mirrors that said `recovering` spoiled some searches about 25 s after the set-up, when all nodes change witnesses at once. That link was not confirmed.

## On new worlds

Build dd96336b, corpus seed 6143, and worlds 411 to 413 gave [the manual's figures](../docs/performance.md#real-links). The mirrored row ran only in world 411: we stopped 412, which had outgrown the memory that we gave it.
In world 413 with 2% down, no search was complete. Nearly all timed out at an archive on a geostationary line. We guess that its mirror was down and its manifest had gone stale, but did not show it.
