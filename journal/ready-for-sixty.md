# Making one run of sixty billion count

**Status: current.** It replaces the dealing of [loading-in-time](loading-in-time.md) where they differ. [The run](full-size.md#sixty-billion-it-runs-and-a-third-of-the-target-rate-is-good) had fewer machines than this recipe, and its load needed over 25 minutes, so let `--load-limit` stand only if the status shows that it will end.

## The problem

[Ten billion](full-size.md#ten-billion-with-mirrors-it-does-not-pass) failed partly through the benchmark: busy planners had two shared cores, machines that lost half their time got heads, a restart lost the counts, and the report named no cause.
The largest archive by itself then showed a fold of five minutes on one core, and a `warm` that passed 6 GB too early.

## The recipe

Three sites are 80, 140 and 200 ms apart, packets have 1,500 bytes, and disks are capped at 3,000 operations and 125 MiB a second. A machine has 4 GiB a core, and disks with 23 and 7 GB free.

| In each site, in this order | Machines | Cores each |
| --- | --: | --: |
| Drivers | 2 | 4 |
| Servers | 2 | 8 |
| Servers | 5 | 4 |
| Servers | 180 | 2 |

That is 567 machines with 1,212 cores. The deal leaves the 42 worst out, so 525 run, with about 1,128. Take a new seed, and see first that it fits:

```sh
A="--hosts machines.txt --records 60000000000 --seed SEED --shelf-records 30000000 --shelf-copies 1 --busy-planners --spares 42"
tidebench lay-out $A --disk-gb 23.2,7
# on every machine, within 90 s:
tidebench hosts $A --host THIS_HOST --dir net --spare-dir SECOND_DISK --secret WORD --background --load-limit 21m --warm-limit 3m \
  deal up load warm 70/field/500/90s 71/field/2000/10m 72/holdout/2000/2m check
```

| | Getting machines | `deal`, `up` | `load` | `warm` | Trials | `check` | Fetching results | All |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Minutes | 5 | 1.5 | 17.5 | 2 | 15 | 5 | 1.5 | 47.5 |

These are scaled from the largest archive's run, to within a tenth: 13.5 µs for a record, and the last machine at 1.27 times the mean. They come to 905 core-hours, and each further minute to 19.

- Give the spares back as soon as the report has the line `LEFT OUT`, about 40 s after the command. Kept to the end they cost 55 core-hours.
- The line `WORST` names the bad machines that remain. Replacing one by hand, after a `measure` by itself, has all wait for 1.5 minutes. That pays only for a driver.
- Watch `status` on a driver, above all for `LOST`.

| Trouble | Give the same command with `--replace`, unless it says otherwise |
| --- | --- |
| `deal` is refused | To all: other flags, and `deal/2 up load` and the rest |
| The load needs longer, or should end now | To the drivers: `--load-limit 25m`, or `1s`. Likewise `--warm-limit` |
| A machine vanishes in the load | Replace it at once, and give it the first command as it was. Others build its shelves meanwhile |
| It vanishes in `warm`, or the load left archives out | Replace it, and give it the steps `deal up load`. Then, before the first trial begins, to all: `load/2 warm/2`, the trials and `check` |
| The same, with no time for another load | Replace it, and give it the first command before the first trial begins. Otherwise its members may match any word |
| It vanishes in a trial | Do nothing. The report gives the other searches apart |
| A trial is clearly failing | To all: `74/field/1000/2m check`. The one that was broken off is summed up and checked too |
| Time is short | Leave trial 72 out, which saves 2.5 minutes |

## Dealing

| Rule | Why |
| --- | --- |
| The first 72 archives go to the sites in turn | A node's share of the searches follows from its place in its site, which was known only after the deal. The traffic is drawn as before |
| Planning weighs 0.3 of sixty billion records, shared as the searches are | About 20 ms of a search's 160. Two planners [later took](#what-twenty-five-billion-showed-of-the-deal) 6 and 14, without their packets |
| A planner or head that fills a core is dealt first, with half as much again left free | Its packets pass one network. The largest head was 77% busy on 8 cores at 2,000 a second, and it weighs 7.3 |
| Such a head chooses its machine, and its shelves follow to that site | With the site chosen first, it shared a machine with a busy planner while other large ones were free |
| `--spares` leaves out the worst, by speed and twice by stolen time | Replacing a machine has all others wait for a minute or more |
| Archives of over four times the mean, planners and keepers shun machines that lose more than the median | A shelf of the largest archive is called for a third of all searches |
| The three first keepers of a group get three sites, and a machine of two cores one keeper | They then stay the keepers, so the deal knows them. Among 260 real nodes all 96 that it foresaw kept layers |
| A slow machine gets less of the load, by its speed and not by the root of that | Unsteady machines now get the small archives, whose pieces have few hosts to go to |

These are four deals of 561 servers, with made-up speeds that differ by twice and 13% stolen on average. No run has shown what they gain.

| | |
| --- | --- |
| The two busiest planners of each site, and heads of over 50 shelves, on 4 or 8 cores | All |
| Shelves of the 13 largest archives on the seventh of the machines that lose over 20% | 0 or 1 of 537 |
| The last to load, for its speed, before any piece is passed on | 1.40 times the mean; 1.63 by the root |
| The most segments on a machine, for its cores | 1.30 times the mean; 1.29 by the root |

**What failed:** a flag for unsteady machines put a busy planner on 2 steady cores in place of 8 that lost 16%, so the penalty is now gradual. Heads that chose freely all chose the first site, whose machines then had 1.4 times the records of the others.

**Wrong guess: a busy machine shows its stolen time.** In the run of the largest archive, machines lost 3% while they built, and 11% in the trials. One lost 4% and 31%. But three of the five that lost most in the two seconds of `up` were among the worst of the trials.
So time is lost as a core wakes, and the measurement has each wake 2,000 times a second. Our own machine loses none, so that is untried.

### What twenty-five billion showed of the deal

Two machines with six members and three shelves ran out of CPU at 2,000 a second, and spoiled a third of the bad searches, while the median one was a third idle. A busy planner shared four cores with six shelves.
The weights had been shares of the corpus, and a shelf weighed only its records. They are now fitted by eye to the 45 processes of six machines, with an estimate for their packets:

| At 2,000 a second | Cores, with packets | Reads a second |
| --- | --- | --- |
| A shelf of M million records | 0.05 + 0.003 M | 200 + 15.5 M |
| A member without shelves | 0.08 + 0.003 M | The same, and at most 40 M |
| A head | 0.12 + 0.00075 M | None |
| A keeper, more | 0.06 | 300 |

Reads are dealt as a fourth measure. A slow machine gets less of the load, since a seventh of a median core goes on upkeep whatever it builds: the last two, at 0.65 of the mean speed, ended 130 and 180 s after nine in ten.
A sixteenth of each disk is left free, for a thirty-second, since one machine peaked 1.9 GB over the forecast and had 0.5 left.

These are three deals of sixty billion with made-up speeds, judged by that same fit, so no run has shown them. At twenty-five billion only the planners gain, with 0 to 6 shelves for 17 to 19. Each figure is of the worst machine of two cores, or for the load of any.

| | Cores | Reads a second | Load, over the mean | Shelves beside the six busiest planners |
| --- | --- | --- | --- | --- |
| Before | 1.16 to 1.21 | 3,760 to 3,850 | 1.56 to 1.60 | 11 to 26 |
| The new weights, slack and pace | 1.10 to 1.19 | 3,600 to 3,680 | 1.41 | 4 to 11 |
| With CPU counted 1.12 times, and reads 1.05. Segments then reach 1.28 times the mean | 1.08 to 1.12 | 3,610 to 3,690 | 1.48 to 1.49 | 0 to 7 |
| **The same, with segments counted 1.05 times too** | 1.12 to 1.13 | 3,630 to 3,700 | 1.48 to 1.50 | 1 to 7 |
| With 1.15 and 1.1 | 1.07 to 1.09 | 3,560 to 3,670 | 1.52 to 1.53 | 0 to 6 |
| The median machine, as chosen | 0.85 | **3,200** | 1.26 | |

**Wrong guess: dealing one process at a time leaves a few machines a fifth over the mean.** Six rounds of exchanges between the fullest and the rest of their sites gained 1 or 2% in reads and in the load (`experiments/deal/exchanges.patch`).
Nearly all small machines are a fifth over it, since large ones have the planners and no more disk.

**No deal brings the median machine under 3,000 reads.** That needs fewer reads for an ask, or more machines.
The deal also takes archives of one size as alike. They are not: members of 2 to 40 million records got 100 to 500 asks a second, and machines with shelves of the same few archives read 5,100 times a second, for a mean of 2,900.
The next step is to draw some thousand searches of the mix against each archive's regions and times, and to weigh it by its share of them.

## The fold of the largest archive

Its head took 22 s for each of 11 tiers of 520 MB, where we had foreseen 4. [We had measured](making-tiers.md) only a bottom tier. A page's digest takes in that of the page below, which is not stored, so each tier hashed all lower ones again, from their files.

| Twelve tiers of 600,000 words, three runs on one busy core | MB/s |
| --- | --: |
| Each opened by itself | 19 to 26 |
| With the digests of the tier below kept, at 12 bytes a page | 105 to 124 |

The real head had 24. It now also opens slices on all its spare cores, and has four tiers in flight for two. Neither was timed; four tiers were made so by real processes, with right answers and no race. Its network should then be the limit, at 5 s a tier.

**Layers still spread only once the whole fold has ended.** A tier that no manifest lists cannot be fetched, and a stack without its top covers nothing. The largest archives are built in the first five minutes of sixteen, which hides their two to four.

## `warm`

It passed once any planner had ruled an archive out for one word. That tests one slice of 32, at one keeper. It now tries 16 words at a time, and reads from every keeper what it still fetches.

**The missing files of entries** were tried with real processes: 9 million records on four shelves, with two copies and a mirror, while all such files were removed six times during the fold.
Without 866445c3 the shelves logged that error 7 times, and with it never. Both folds ended, in 44 and 36 s, with filters and right answers. So the error does not explain the six archives without filters at ten billion. Their load had not ended, which may.

## Recovery

| Not taken | Why |
| --- | --- |
| A file of limits that drivers watch | It could not change the steps, so a second mechanism would be needed |
| `load/2` after trials | The oracle would have to forget the writes that an emptied node had acknowledged, and a run has no time to repeat its trials |

So a command replaces the one before, which first saves its counts and any trial's log. In rehearsals a trial was broken off, summed up and checked. A machine with five nodes and a shelf was emptied during `warm`, and after `load/2` all 284 searches were good.
With two of six lost at once, an emptied node did not recover within 45 s, and **every search failed,** since an archive with no manifest can match anything.

One machine of 12, with 40 members, was then lost at each stage. A twelfth is far more than one of 525, so the shares only compare the cases. Each is one run.

| It vanishes | Good | What spoils the others |
| --- | --: | --- |
| In the load, and is replaced | 100% | |
| In the load, for good | 78% | Its members were loading, so they **match any word,** and every search for a rare one fails. `warm` had called that well, and now says `LOST WITHOUT WORD FILTERS` |
| In `warm`, and is replaced with no further load | 93 and 96% | Its shelves. Its members are empty, which the check did not know: **12 of 60 answers passed for wrong.** They now count as not loaded, and then none did |
| In a trial | 76%, then 79% | Only searches that its archives could match, and those sent to it until it was found lost |
| In a trial, and is replaced empty | 72 to 73% | The same archives, which stay `recovering`. So replacing it gains nothing |

So a machine that is lost before the trials must be replaced, even if there is no time to load it again.

## What the check and the drivers need

| | Measured | At sixty billion |
| --- | --- | --- |
| A scan for 1,800 searches, of random parts of that corpus | 2.3 µs a record, and 2.0 without a look-up for each match | 2 minutes of 1,100 such cores |
| The same on real machines, with the older code, for an archive in the busiest bay | 4.9 µs of every core's time | 4.5 minutes, and half a minute for the ledgers |
| Summing up 1.2 million searches, of which 40% are bad | 3.8 s and 0.87 GB. Each of six logs has 7.4 MB | |

The 85 GB of other files after that load were the entries, which go a little after the fold. `lay-out` counts them in the peak.

## Late replies

The largest archive's first trial had 68 late replies, of up to 4.4 s, while its head sent layers at 377 Mbit/s. **The cause is not proven.** It was no single stall of a planner: `subject` is most of the mix, and its slowest took 2.6 s.

| Suspect | Tried | Late |
| --- | --- | --: |
| A log line, or a keeper's lock | Read: a refusal is logged aside, and planners read kept layers without that lock | |
| `io_submit` waits for a full queue | A disk with all 128 places taken by slow writes. Linux 7.3 refused the reads, which went to other threads. The longest call took 6 ms. No older kernel was tried | 0 of 159 |
| A fault on a page that is being written out | The same, with a new file | 0 of 159 |
| Short memory, and syncs that stall for up to 3 s | Six nodes in 1 GB, beside large writes at 30 MB/s; then with room, and 1,000 reads a second, when 36% were refused | 0 of 4,030, twice |
| Packets lost between the driver and the nodes | 5% each way | 2 of 7,628, up to 1.1 s |
| | 20% | 491 of 7,563, up to 6.8 s |

Only loss gave such a tail, and a saturated tunnel may lose that much. Twenty-five billion, whose `warm` waited for the layers, had 8 and 6 late at 500 and 1,000 a second, and 223 in an overload.

- A refusal leaves about 25 ms before the deadline, so one lost packet made it late. A node now sends that again after 80 ms, for 200. With 5% lost on the way to the driver, in three turns of 7,500 searches, the p99 fell from 217 to 221 ms to 97 to 103, and the late ones from 1 to 3 to none.
- A lost request, or a lost first packet of a connection, still costs the client 200 ms or a second. The driver stays an ordinary client.
- A reply past its deadline now says how long the node had it. The report divides late searches by that, by planner and by second, and gives each machine's share of resent segments. So the next run will name the cause.

## Both copies on lost machines

Placement already keeps copies on different machines, and in different sites if an archive's shelves have several. Within a site it spreads a shelf's second copies over as many others as it can, so that its loss falls on many.
With 37 shelves of 8 segments, 148 of the 666 pairs then share one. Fixed pairs would make that 18, and such an outage eight times rarer. But it would lose eight segments for one, and one lost shelf would double the work of its partner.
Seven lost machines of 342 are 21 pairs, and up to 3% of all pairs shared some segment, so that was about an even chance. We left it. A third copy is the cure, or shelves in two sites against a site's failure.

## What stands in the way

- **An archive with a mirror and no shelves still loads as NDJSON.** A staged segment passes through memory three times, and a full one has 650 MB, so it needs a staging in parts. Only this benchmark offers segments, so no user would gain yet.
- `tidewater import` already tried both machines of an archive, and sent less when one was away. Only the benchmark's loader gave up. It now tries both, and waits until a host is lost.
- `import --bulk` is unchanged. On five quiet cores it takes 25 µs for a `field` record and 51 for an incident, in two runs each. The node's profile is flat, so the targets of 12 and 40 still need [a write as large as a segment](bulk-import.md#what-stands-in-the-way).
- The machines with 4 and 8 cores are mostly idle in the load.
