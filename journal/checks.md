# Checks side by side, and tests of whole nodes

**Status: current** down to "Before the checks of a landing", from which on it is a record.

## On 8 cores

The run took 63 minutes, and each batch of fixes needs it twice. The aim was 40, with no check dropped. **It now takes 45,** by one run of 771b8c57 whose second half shared the machine with other work.

| Phase | s | CPU, s |
| --- | --: | --: |
| Build, with a warm cache | 38 | 170 |
| Seven steps that judge lateness, in turn | 938 | 745 and some nodes |
| Stress | 223 | 535 |
| Real clients, the packages and `test`, on four cores | 1,320 | 2,330 |
| Beside them, `race` and the linters, on the other four | 1,228 | 3,170 |
| In their idle time: `thousand`, `overload` and the seeds that once failed | 1,456 | 2,660 |

| Change | Gain |
| --- | --- |
| `race` leaves out packages that start no goroutine, but for their files of tests that do | 2,900 s of CPU, for 10,200 on an earlier day |
| The 100 fixed seeds leave, since all 500 must pass anyway | 1,400 s of CPU, for 4,100 |
| The last two phases are one, and the large simulations take the time in which real clients wait | About ten minutes, by arithmetic |

What left is in `.ci/deep/landing`, with the upgrade from 0.5.0, whose place the one from 0.6.0 has taken. That script must pass on 32 cores before each landing. Nothing enforces that, so `.ci/run` alone checks less than it did.

**What stands in the way.** Twenty minutes are steps during which the other cores must stay idle, and 8,200 s of CPU are 17 more. Two timed steps at a time would save seven, but [made a reply late](#before-the-checks-of-a-landing) before there was [an alarm](alarm.md), and was not tried again.

## Before the checks of a landing

The checks must now pass on 8 cores and 32 GiB in 90 minutes. Below 16 cores every step ran in turn, which we put at 75 minutes, and a busy host can add 60%. The aim was 45.

**That aim is missed.** One whole run, of 78ccede8 with a warm build cache, took 58.5 minutes, and passed 23 of 24 steps. We then put the timed steps in turn again, so with a cold cache we expect 68. That form has not run whole.

- **`promises` failed on four cores:** one reply of 22,076 came 111 ms after its deadline, for a limit of 100. No core had stood still, and we take it for a wait for one, unproven. So the pairs of lanes below are gone, and no limit changed. Alone on 8 cores it then passed, in one run.
- **400 of the 500 fixed seeds of each kind moved to `.ci/deep/run`.** We had reckoned 18,000 s of CPU after the stress, and with them it is about 25,000, which left too little slack. All 500 passed at 2425b73c, on a larger machine. Every seed that once failed stays.
- **Each kind of seed has its own process.** One process for all reached 34 GB on 16 cores, and was killed. Its live heap grows with the worlds that it has played, and we did not find what holds them.
- A lane now waits at most 5 minutes for a calm hypervisor.

| Step of that run | s | CPU, s |
| --- | --: | --: |
| `test` | 555 | 3,370 |
| `race` | 1,478 | 10,235 |
| `simulation`, in spare time | 2,529 | 4,062 |
| `thousand` | 495 | 551 |
| `overload` | 615 | 1,196 |

Only the stress checks less, since it runs for a fixed time: 1,500 s of CPU, against 2,200 on 32 cores. So `.ci/deep/run` has it too.

| Step | In turn on 8 cores, s | In two lanes, s | Its cores then | CPU, s |
| --- | --- | --- | --- | --- |
| `build` | 80 | 113, beside other work | 8 | 320 to 500 |
| `take-over` | 153 | 147 | 8 | 257 |
| `promises` | Failed after one history of three | 301 | The first 4 | 280 |
| `hidden` | 81 | 85 | The first 4 | 137 |
| `relays` | 57 | 61 | The first 4 | 47 |
| `upgrade paired` | 242 | 251 | The other 4 | 146 and its nodes |
| `upgrade later` | 154 | 146 | The other 4 | 82 and its nodes |
| `shelves` | 73 | 72 | The other 4 | 63 |
| `stress` | 212 | Unchanged | 8 | 1,500 |

Each column is one run.

| Change | Gain | How it is known |
| --- | --- | --- |
| Taken back: six timed steps run two at a time. `take-over` takes the most CPU and allows no shed search, so it stays alone | 447 s | The shorter lane, above |
| The seeds take only idle time, beside all steps after the stress | No core stands idle while a step waits, as those of real clients do for about eight minutes | Arithmetic |
| The alliance of 1,000 is a step of its own, after `race` | Its 10 GB never meet the detector's 16, of which `simlink` has 9 | The detector's were sampled in one run |
| `race` runs its dealt packages after the others | Half as many processes at once, so each is further from its timeout | Arithmetic |
| A lane waits only some minutes for a calm hypervisor, and counts only its own cores | Waiting until the 40th minute would leave too little time | Arithmetic |

**What went wrong.**

- The first run shared its machine with work at a low priority, which we thought would give way. But Linux divides CPU between process sessions before it reads priorities. `race` got under a third of the cores, most of its long packages reached their 30 minutes, and the run was stopped. So the seeds get a process session of their own, of the least weight.
- That run found two faults of tests, and none of the product: [the judge gave up on a sound history](bugs/judge-gave-up-on-calls-that-waited.md), and [a test counted the allocations of others](bugs/test-counted-other-tests-timers.md).
- The timed lanes of four cores were first tried while other work kept the machine busy, with a load of 20 to 60. Seven of ten steps had late replies, by up to 476 ms among those listed, and broke no other promise. On the quiet machine all six passed.
- A profile of six seeds of each kind showed nothing to leave out. They take 11 s of CPU for one seed of every kind, and the largest part, 22%, is the product's signatures.

## On 32 cores

These figures are from before the changes above, which have not been timed on 32 cores.

The whole run took 24 minutes on 32 cores, and failed on four of five changes. The aim was 15 minutes, and failures only for faults.

One run on 32 cores took 30 minutes, and so misses the aim by twice. Its last phase lost about 330 s of CPU to its host, and had other work beside it at idle priority.

| Phase | Lanes and their cores | CPU, s | By the clock, s |
| --- | --- | --- | --- |
| Build | 32 | 370 | 32 |
| Timed | 16: `promises`, `upgrade later`, `hidden` | | 481 |
| | 16: `take-over`, `upgrade paired`, `shelves`, `relays` | | 465 |
| Stress | 32 | 2,200 | 167 |
| The rest | 9: `race` | 8,200 | 1,108 |
| | 11: `simulation` | 7,000 | 782 |
| | 6: `test`, `lint`, `scripts` | 2,800 | 722 |
| | 2: `overload`, `experiments`, `release` | 1,300 | 1,131 |
| | 4: `metrics`, `sources`, `map`, `clients`, `s3`, `hosts` | 260 | 488 |

Eleven minutes are the timed steps and the stress, during which most cores must stay idle. The rest is 19,500 s of CPU, which is ten minutes on all cores. So 15 minutes need less work, and not only better lanes. In `race`, `simlink` alone took 1,058 s.

### What each change gains

| Change | Gain | How it is known |
| --- | --- | --- |
| No scenes with 0.3.0 or 0.4.0 | One timed step of eight, 26 scenes of real processes, and three builds of old releases | Counted |
| The scripts of open bugs run only in `.ci/deep/run` | 180 s of a lane, and 14 steps of real clocks that guard no promise | Measured, on four busy cores |
| [End-to-end tests under a virtual clock](virtual-clock.md) | See there | Measured |
| A poll rests for twice as long as it took | A test that waits for a line of `status` took a whole core, and now takes a third | Arithmetic |
| `go test ./...` plays 8 seeds of each kind, and not 48 | 265 s of CPU. `.ci/simulation` still plays 500 | Five sixths of a measured 318 s |
| The race step leaves out the simulation's stories, and packages that only drive the built program | Over 1,000 s of CPU, and each of those tests of real processes has one chance fewer to fail | The stories' time under "Five lanes" |
| It deals the tests of `index` and `store` to four processes each | `index` alone took 618 s on one core, which no lane could beat | The same |
| It deals those of `simlink` and `manifest` likewise | They took 1,297 and 1,206 s of a limit of 1,800, and ended the run. Dealt, and alone on the lane's cores, they take 318 | One run each, the first beside the other packages |
| The timed steps run two at a time, and not four | **Costs** about 200 s. Each has 16 cores, and half as many nodes share the disk | Arithmetic |

**Not done, on purpose.** The simulation could use the cores that the timed steps and the stress leave idle, which would save up to four minutes. But [that made replies late](bugs/late-beside-other-steps.md), and on cores that share their host it would take work from the stress.

### Why the README's tests stay over 10 minutes

Ten minutes on two cores are 1,200 s of CPU, and compiling takes a part. We had thought that the tests mostly wait. Those of the commands do, but the largest part computes. On four cores whose host took up to a fifth of their time:

| Package | CPU, s | Package | CPU, s |
| --- | --- | --- | --- |
| `storage/index` | 281 | `replication/register` | 91 |
| `storage/store` | over 275 | `storage/shelf/shelver` | 87 |
| `summary/gossip` | over 271 | `replication/witness` | 60 |
| `summary/manifest` | over 214 | `search/planner` | 56 |

That run was stopped before it reached the simulation. A profile of three of gossip's tests had no peak: 24% was the collector, and 17% the repacking of kept layers.
So what is left is the size of property and fault tests. They could play a part of their seeds by default and all of them in CI, as the simulation does, one package at a time.

### Stalls

A watcher on each core sleeps for 10 ms over and over, and notes each waking that is 25 ms late. Another syncs one byte twice a second. The judge reads neither.
Their first use was `.ci/upgrade paired` on four cores of a machine that seven other jobs shared. Every check of answers held, 638 of 31,141 replies were late, and the first five of those each had over 25 stalls in the next five seconds, of up to 128 ms.
That run also failed `take-over`, so it says nothing of the upgrade's times.

### Tests on stalling cores

`.ci/deep/shake` stalls cores with a busy loop at real-time priority, for up to 1.5 s. Stopping the processes instead would wake a node that its test has paused.
It ran the five tests of the commands that had once failed by chance, four times each: none of the 20 runs failed, so nothing was mended. That is too few to clear them, and `TestAMirrorAnswersForItsNode` still times 2 s on a real clock.

One plain run on busy cores did find a fault. A get of a record had a 503, the node logged its path, and so the record's id was still in the log after its purge. `TestNothingOfAHiddenOrPurgedRecordIsLeftWhereOthersCanReadIt` failed by that, and is unchanged.

## Earlier runs

### A short run and a long one

The run grew to 29 minutes, of which about 24 played the same 32,000 seeds each time. A fixed seed finds a bug once, so the short run now plays 500 of each kind, and `.ci/deep/run` plays new ones.
It also took the three overloads of 1,000 members (12 minutes for the first), the seeds that once failed, and the known race that had to show within three tries.
[All 208 planted faults](planted-faults.md) are still caught by the short run.

The first whole run took 937 s. Its longest lane was the race detector's, at 680 s on 8 cores with the known issues after it, so that lane now has 10 cores to itself, and its slowest packages go first.
The upgrade's load used to last 100 s whatever the restarts took. It now ends 50 s after the last, and one upgrade starts from a real build of 0.3.0.

The first fuzzing of all 52 targets, for 45 s each, found no fault in the product. One target's own set-up lacked a callback, and twice Go reported the end of its own time as a failure.

### From 21 minutes to about 8

`.ci/run` ran twelve steps in turn. Their CPU times show that the machine was mostly idle: about 6,400 CPU seconds with a cold build cache, which is 200 s of 32 cores.

| step | alone on 32 cores, s | CPU, s | what it waits for |
| --- | --- | --- | --- |
| race | 309 | 1,981 | One package, gossip, whose tests ran in turn: 289 s |
| simulation | 283 | 1,675 | The run of 1,000 members, on little more than one core |
| promises | 184 | 153 | The clock |
| upgrade | 133 | 96 and its nodes | The clock |
| stress | 123 | 1,306 or more | The clock, using what cores it gets |
| test | 80 | 506 | `cmd/tidebench` |
| clients, map, metrics | 128 | 67 and their nodes | The clock |
| lint, experiments, release | 46 | 706, nearly all compiling | |

Options that were weighed, and not run:

- **Everything at once** would take about five minutes, but tests of deadlines would share cores with 6,400 simulations. Priorities do not help where the kernel schedules by session.
- **Stress on a quarter of the cores, for four times as long,** does the same work, but with less true concurrency, which is its purpose. So it runs first, alone and unchanged.
- **Skipping gossip's tests under the race detector,** since they run in one goroutine, would stop checking them on the day that one starts another. Its slow tests now run in parallel instead.

After stress, four lanes each have cores of their own. The longest should take about 340 s, so the whole should take about 8 minutes. **That is arithmetic.**
The one whole run was at low priority on a machine with a load average of 100 to 400, with a cold cache and before the change to gossip's tests. It took 822 s.
One test failed in it, `TestAMirrorAnswersForItsNode`: a delete got a 503 since the mirror did not store it within 3 s. Pinning keeps out the other lanes, and not other programs.

Two traps: `nproc` in a pinned step counts only its lane, which would have cut the simulation's seeds to a quarter without a word. And a shell without job control has its background jobs ignore SIGINT.

### Five lanes

With pairs and shelves the run took about 20 minutes. The race step took 1,026 s, of which one package, the simulation, took 1,016: its slow tests ran in turn. The store took 677 s and the index 618 s, each on one core.
Their slowest tests now run in parallel, with the same seeds and work. Most tests of the index cannot, since they set the package's variables.

| lane | cores | CPU, s | expected, s |
| --- | --- | --- | --- |
| race | 10 | 7,500 | 750 |
| lint, experiments, simulation, release | 6 | 4,700 | 790 |
| promises, take-over, shelves, hidden, and real clients | 7 | 1,100 | 770, by the clock |
| upgrades, old pledges, relays, S3, known issues | 5 | 650 and their nodes | 770, by the clock |
| test, overload | 4 | 2,900 | 780 |

With stress before them that is 15.5 minutes. **That is arithmetic**, from one run and the measured cost of the steps and seeds added since.

- `GOGC=400` saves the small simulations 11% of their CPU (14.4 and 14.1 s against 13.0 and 12.6 s for 24 seeds). `GOGC=800` saved a quarter in two tests of the index under the race detector.
  It is not set there, since the nodes that tests start would inherit it, and a node given `GOGC` leaves out its own tuning.
- **Not tried:** the simulation at idle priority on the cores of the two lanes that mostly wait. A node sheds searches by how long it waits for a core, and one shed search fails `take-over`.

**Load or fault?** On a busy machine most histories fail `on time`, by a few searches of 30 ms during which the whole process stood still. Two patterns were not that:
hang-ups that ended just before the note of a kill, which was [the judge's mistake](../docs/history-checker.md#reading-a-verdict), and replies that came [exactly 100 ms after a stall](bugs/a-429-came-late.md).
A roster that never settled looked like a livelock, until the history of another lane showed writes of a minute at the same time. Cores can be set apart, and the disk cannot.

### Whole nodes under a virtual clock

The simulation runs `core` with no goroutines, and the end-to-end tests run programs that are built without the race detector. So no test had the detector on a node's own goroutines.
`node.open` now takes its disk and its mesh, and the tests run whole alliances in `testing/synctest`. Minutes of leases pass in under a second, times can be asserted exactly
(a write takes one round trip), and a goroutine that outlives its node fails the test.

They found no fault in the product: not in 100 rounds of lost power and lost messages under the detector (2,397 writes, 2,134 deletes, 3,647 complete answers).
Of 13 faults planted in `node` and `core`, they found 10, and two more once the tests were mended. The last, a read without its lock, is hidden from the detector by other locks nearby.
Three first drafts failed by their own wrong guesses. One is worth knowing: at an alliance's very first start, a node is ready before it holds the others' manifests.

### Repeats

Of 194 pairs that share six lines, about 185 are lists of imports, command definitions, tables of tests or loops over tagged fields. The real repeats were not among them, since they were written differently:
the reply to `/network`, three makers of a refusal's coverage, the patterns of typed words, and the task loops of a node and a mirror.

- Coverage was encoded by hand and by its tags. With tags alone, a refusal that lists 1,000 archives costs five times as much, and an overloaded node sends little else.
  So only that list is written by hand. Each reply costs about 2 µs more than before.
- Three encodings remain, and each has one implementation: tagged fields and positional values in `wire`, and CBOR by a library for a mirror's link and three state files.
  Dropping one would change bytes that released builds store and send.
