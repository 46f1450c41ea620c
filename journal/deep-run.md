# The first run of all the deep checks

**Status: current.**

**The problem.** `.ci/deep/run` had never run as one. Its parts had run one by one, on earlier code.

**The result.** It ran once, at 2425b73c, on a virtual machine of 32 cores and 62 GiB. It had 30 of the cores, and other checks ran beside it for most of the time.
**It did not pass, and it was not whole:** six steps of twelve passed, five failed and one was killed. The seeds were stopped early, and two overloads have no verdict. We found no wrong answer and no loss in what we read.

| Step | Verdict | By the clock, s | CPU, s | What it showed |
| --- | --- | --: | --: | --- |
| `build` | Passed | 21 | 283 | |
| `stress` | Passed | 169 | 2,090 | |
| `bugs` | Passed | 122 | | All 14 known issues still show |
| `races` | Passed | 42 | | So do these three |
| `thousand` | Passed | 415 | 416 | One new alliance of 1,000 |
| `releases` | Passed | 757 | 456 | All seven open whole: 35 checks |
| `promises` | **Failed** | 784 | 919 | [Five late replies, and a fault of the nemesis](#the-histories) |
| `linked` | **Failed** | 786 | 955 | One test could not run on real processes. Mended |
| `planted` | **Failed** | 810 | 6,443 | 438 of 439 were caught. Mended |
| `fuzz` | **Failed** | 795 | 5,855 | 79 of 80 targets passed. One failure, which we could not repeat |
| `overload` | **No verdict** | 910 | 871 | Ended for want of memory, and [run again by hand](#the-overloads) |
| `seeds` | **Failed, and cut short** | | | 3,036 of the 6,400 of each kind, in 79 minutes. [30 of those 54,648 runs failed](bugs/seeds-of-the-deep-run.md) |

The step `fixed` was added later, and has not run as such. Its 598 seeds of each kind passed at the same commit.

## What failed

- **`linked`.** A test that calls `t.Setenv` was parallel on real processes, which Go forbids, and its panic ended the package `command`. It now begins with `RanVirtuallyAlone`, and that package then passed on real processes, in one run. The six other packages had passed, and all seven had under the race detector.
- **`planted`.** "A tail heard while unpaired" was missed. Its story catches it only when it is played paired, and the pattern for a story left that play out. Of 648 variants of the story, played paired, 82 fail with the fault and none without. The story's own timing is among the 82. With the pattern mended, the fault is caught.
- **`fuzz`.** The worker of `FuzzSnippet` "hung or terminated" after it had made two runs in 41 s. The fuzzer's own reports, due every 3 s, came up to 12 s apart, and the machine ran out of memory during that step. The saved input passes, and so do 3,465 cuts of it and 309,000 further inputs. We take it for a stall, and have not proved that.

### The histories

Each had 30 members, on four cores.

| History | Replies judged for time | Late | Other checks |
| --- | --: | --: | --- |
| Without mirrors, six rounds | 21,330 | 0 | Held |
| With mirrors, six rounds | 28,574 | 4 | Held |
| Queued writes and home leases, ended in its third round | 12,293 | 1 | Held, as far as it came |

The late replies came 104 to 156 ms after their deadlines, where 100 are allowed. Each planner had stood still for as long. That explains them and does not excuse them, and the step was not run again.
**We had cut its lane from eight cores to four, to feed the seeds, and that may be the cause.** The next run should give them back.

The third history ended since a node said that its data folder was empty, though it had acknowledged write 46. The node was right.
It had accepted the loss of all its data, and had taken no write since, when the nemesis swapped in an "old" folder that therefore lacked nothing. It served from that, and the nemesis then deleted it and put the empty one back.
That is our reading of the node's log. `prepareDiskFault` assumes that an old copy lacks a write, and should check it. It is not mended.

### The overloads

Another job took over 28 GB, and the first plant was killed to save the machine. The three were then started at once by hand, each with a target of 16 GiB for its memory, in place of 20.

**`TestOverload/1000` passed,** in one run of 929 s. It [had failed](writes-last.md) before [the cap on precedence](busy-planners.md).

| Load | Good a second, in the first 3 s | In the next 8 s | Late |
| --- | --: | --: | --: |
| Twice the passing rate | 6,387 | 7,071 | 0 |
| Four times | 4,863, where 4,600 are needed | 7,135 | 0 |

**`1000 storm` and `1000 few slow` still have no verdict.** Three did not fit, so one was killed. The other had printed its first overload after 24 minutes, with 82% good and none late, when the machine was given back.

## Making it fit

A seed of one kind takes 0.6 to 0.8 s of CPU, so 6,400 of 18 kinds take 70,000 s or more. All else takes under 20,000. On the 12 cores that they had, the seeds would have taken over an hour and a half.

| Option | Outcome |
| --- | --- |
| Make the simulation cheaper | Not done. In a profile of 144 seeds, signing manifests by RSA took 23%, hashing 8% and verifying 6%, and the rest had no peak. Stand-ins for those would check less |
| Seeds in the time that the other steps leave idle | Chosen. They played about 1,500 of each kind in the half hour that the others took. For most of the time after that they had four cores, so a whole run has not been timed |
| Batches of four seeds of all kinds, each in a process with one thread | Chosen. A run that is cut short has tried the kinds evenly. The processes took up to 750 MB, where one process for all kinds grew to 34 GB |
| One overload of 1,000 at a time | Chosen for 64 GiB, since one took 19 GiB |
| One failure hides no other | `promises` goes on to its next history, and a test that fails with no fault planted spoils only its own faults. `overload` still stops at a plant that is killed |

A wrong guess: we expected `planted` to take hours. It took 14 minutes on 11 cores.
