# The planner: one wave, and asking again instead of fetching

**Status: current in part.** Winners are still asked again. [outranking](outranking.md) replaced the single wave, and [one-planner](one-planner.md) decides whom to ask and when.

## The problem

A search of the standard mix asks 14 members at the median and 1,000 at the most, for a page of 20. Sending 20 records
from each wastes up to 20,000 of them. Sending sort keys first needs a second round, in which a winner may have been
deleted or replaced, and its node may have stopped.

## Options

| option | outcome |
| --- | --- |
| Records in every reply | Kept for a handful of members, for narrow searches over round trips above 120 ms, and whenever two rounds would not fit. |
| Keys, then fetch the winners by id | Not built. It needs a version for each record, a test that it still matches, and a refill from spare keys that may themselves be stale. |
| **Keys and a few records, then repeat the ask to the winners** | Chosen. The second reply replaces the first, and the page is merged anew, so no race needs code of its own. It costs the winner a second search. |
| Ask in order of newest possible record, and stop early | Not built. It would spare most of the 19 asks in 35 that go to seas and the whole world, but a complete answer is defined as one that every eligible member gave. |

With 1,000 processes and 100 million records, a search of 0.1.0 made about 35 asks, 5.5 probes and 1.2 second asks.
[Scouts](scouts.md) have since removed nearly all second asks, and [slices](slices.md) five probes in six.

## The local pass

Each of 1,000 planners runs two searches a second, so it finds nothing in its caches. Ruling members out for a bay took 16 µs warm and about 300 cold, against a target of 200.
Over half of that was in tables of cells: 63 manifests pass the rough test for 15 that are eligible, and each was five or more waits for memory, one after another.

| step | commit | µs, one run each on seed 1 |
| --- | --- | --: |
| An outline in each member's entry, and spots in each manifest | ff79a34 | 350 |
| One atlas, with a bit for each member in each tile and spot. A bay reads a few words, not 144 KB of entries and a line of every scattered manifest | 7d55156 | 323 |
| Each level of all 63 tables is fetched together, before any is judged | 7647927 | 212 |
| A 256-bit sketch of a table's log, which has no order and was 56% of the cells read | 74c139e | 184, 204 |

**Wrong guess: the pass over 1,000 members was the cost.** It streams, and the atlas alone gained little. Waiting for many lines at once gained most. The sketch is within the noise.
The machine's load moves these figures more than any step. On seed 77, old and new took 310 and 230 µs side by side at a load average of several hundred, twice; in calmer single runs, 245 and 122.

Inside real nodes, `tidewater_plan_seconds` on 25 of 1,000 processes with 100 million records had 61% of about 1,400 searches of all kinds within 200 µs, and a median near 170. An earlier reading,
from a run with more refusals, had 50%. That is wall time, with waits for a CPU. Finer spots would drop some of the 33 manifests that are opened and are not in the bay at all, for another 1.5 MB a node. We did not try them.

## What we got wrong

- **Skipping the count in the second ask.** A write between the rounds gave a page of 16 with `numberMatched` 15. The
  history checker found it. The second reply now replaces the count too.
- **Insuring again and again.** If a winner stops between the rounds, the runners-up's records are needed, so the planner
  fetches those that would win if every open ask failed. But those asks were then open too, and each reply set off another wave. On a
  loaded machine a sample of planners made 9 second asks a search in place of 1.2. It now insures once, as late as it can.
- **Sleeping past the deadline** when a round trip was longer than the time left. The simulation found it.
- **Keeping only a member's newest `after` token.** A later incarnation may have lost an earlier one's writes, so one token
  of each is sent.

## Waiting for members that are down

Not asking a member whose link is down would refuse searches for seconds after it is back. So it is always asked, and only the wait
differs: 25 ms beyond its round trips if the link is down or its last ask went unanswered, none if it is also silent, and
a quarter of the deadline if it is only silent. Any reply, however late, clears the suspicion. With 2 of 100 members paused and 2
killed, bay searches had a p99 of 13 ms; the first search through each planner waited out its deadline.

## Over wide-area round trips

1,000 processes on nine 8-core machines in three sites 80, 140 and 200 ms apart, with 100 million records, before the
120 ms rule. One driver in the first site sent to every node, so a third of its searches carried 200 ms of its own.

| searches a second | complete | back within 750 ms | p50 ms | p99 ms | p99 of bay searches |
| --: | --: | --: | --: | --: | --: |
| 500 | 99.98% | 98.8% | 242 | 786 | 624 |
| 1,000 | 99.98% | 98.4% | 259 | 822 | 638 |

With no added delay the same machines saturated at 2,000 a second (97.9% good), with 1.4 of each one's 8 cores going to
their network tunnels. The driver now has `--near`, so that it can search nearby nodes as analysts would.
