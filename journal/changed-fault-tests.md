# The fault tests that changed with the new formats and fail-over

**Status: a record** of the code of its time.

A reviewer who wrote none of the changes read them from `186fbc32` to `2d70072f`, and looked for loosenings that nobody had declared. Most verdicts rest on reading, a few on a mutation or on seeds, and the planted faults were not run again.

| Test | Change | Verdict |
| --- | --- | --- |
| Simulation, `auditSaved` | Allowed any value of a register's entry | Was weaker, undeclared. Repaired by the reviewer, and 200 seeds pass. The node's word for which entries it holds has since been checked against its records |
| Simulation, false reports of a loss | Excused once both disks had gone back | Was weaker. Repaired, and 300 mixed seeds pass |
| Ten stories with a mirror | Their paired output was ignored | Was weaker. Now pinned |
| `mirror-dropped`, paired | Pins a status that says writes are taken while they fail, a dropped mirror that counts as current, and no 40 s wait for a folder that forgot its mirror | Was weaker. The first two are [cured](bugs/paired-seeds.md), and a story shows the last to be safe |
| `unproven-forgotten-setting`, paired | Pinned a known regression | Was weaker. Cured |
| Unpaired seeds | A fifth of those with mirrors | Was weaker. CI has 500 of each kind again |
| Judge, a node's own version | Excused after any fault | The excuse is gone, but for an earlier release during an upgrade: a node now [leaves the number out](bugs/versions-went-back-with-the-disk.md) |
| Judge, seals | A mirror is bound once a poll shows the seal | **Weaker**, as a mirror needs. The node is again held to an unseal at once |
| Judge, writes without the mirror | Allowed in pairs; the only disk is then destroyed | As strict, though only `.ci/take-over` aims at that disk |
| Judge, linearizability; recorder | New, exempting writes under 0.3.0; mirrors are called and audited | Stricter |
| Simulation, a stranded node | An excuse, since reverted | As strict |
| Simulation, `checkAbsence`, new refusals, shelves in the bounds on events | Follow the design | As strict |
| Simulation, a refill that lost power | Either disk, whole | As strict; no seed shows it |
| `TestPackets` | More NAT, with two relays spared | Stricter |
| Delivery test, three mirror stories, `paired-closing`, known issues | New set-ups or wording | As strict |
| `.ci/upgrade`, `.ci/promises` | More faults; shared set-up | Stricter; the same |
| `.ci/old-pledges.py` | Tags in place of words across releases; one scene begins under 0.3.0 | As strict for what is still promised |
| Tests of real processes | New set-ups; a lone write must survive | As strict |
| The backlog's cap; a faulty owner's proofs | Deleted | Were weaker, undeclared. Ported again |
| Planted faults of manifests | Replaced with the format | As strict by reading. One that was dropped was planted by hand, and tests failed |
| Damage to segments and packs; gossip; link version 3 | Ported | As strict |
| `FuzzDecoders` | Also allows `ErrNewerFormat` | Undeclared, and right for entries of unknown kinds |
| `TestNoMatchIsEliminated` | Races on the disk, and addenda | Stricter |
| Tests of the old filters and summary builder | Deleted with their code | Successors matched by name only |

## The second review: one register, hidden records and overload

Another reviewer, who wrote none of the product, read every such change since `2d1872bf`. No test and no planted fault was dropped. The repairs below are that reviewer's own, and nobody else has checked them.

Of the six that the first review left weaker, three are restored: `auditSaved`, `unproven-forgotten-setting` and the unpaired seeds. `mirror-dropped` has two of its three outcomes back, and `paired-forgotten-mirror` replaces the 40 s wait: it fails if the node ignores its mirror's lease.
Seals are restored for the node, but not for its mirror. A node's own version is narrowed, but not restored.

| Test | Change | Verdict |
| --- | --- | --- |
| `mirror-both-restart` | The first search comes after 1.6 s, and not 1 s | **Weaker**, and the old story fails. It did pass by chance, but the odds have fallen too: at 1 s, 12 of 20 timings were complete before, and 4 are now. A new test requires all 20 at 1.6 s |
| `found-reset-while-a-write-waits` | No longer required a complete search | Was weaker. Repaired |
| `disk-back-to-a-removed-site` | 22 s in place of 20 | The same outcome, but one history was lost. Both are played now |
| `.ci/upgrade`, notes of kills | They also excused the own version of every archive that was killed | Was weaker. Repaired with a kind of note that bears only on searches |
| `.ci/upgrade`, its own searches | Carry the recorder's token | As strict in its verdicts. The load has lost its second client, whose 429s are documented |
| Simulation, `turnedAway` | Accepted `ErrLagging`, where `ErrFull` had been a violation | Was weaker, undeclared. Taken out |
| Simulation, `mirrorVouches` | A mirror's beat stands in for the witnesses | Right in kind, but it took a beat from before the node stopped. Repaired. None of 120 seeds reached it in either form |
| `arrival`, the idle connection | The test did a step of `Read` itself | Was weaker, undeclared: without that step in `Read`, the tests of `port` and `writeorder` passed. Repaired |
| Judge and nemesis, kills | A search that a kill breaks is timed at the signal | The old test was wrong. As strict for a process that still runs |
| Judge, recorder, history and simulation, hidden records | A new load and check | As strict without hidden records. With them any number of 429s is accepted, from clients with a token too |
| Simulation, `auditEntries`, `checkCopies`, new kinds and stories | Added | Stricter |
| Simulation, events, `Waited`, `IsAppend`; `takeover`; the delivery test; `links` | Ported, or new set-ups | As strict. The delivery test no longer has a search that begins before the cut is noticed |
| `simlink`, gossip, link, tests of real processes | New cases | Stricter |
| Oracle and driver | Shares go by stretches; a write whose connection is refused goes to the mirror; the register counts as upkeep | Undeclared. As strict on answers. A run's acknowledged writes now include the mirror's, and its bytes for a search leave out the register |
| Planted faults | Ported, and 58 new | As strict: 25 of the ported ones were planted again, and each was caught. That of seed 600039284 now falls to a unit test, and not to its story |
| Lanes of `.ci/run`; `.ci/simulation` | Other cores and order; `GOGC` | As strict: the same steps and seeds, and `hidden` |
| `.ci/later/peer.go.txt` | Became `link.go.txt` | As strict: the same odds and messages, on requests too |
| Tests of `register` and `witness`; the stress test | Ported | As strict |
| Tests of admission, a purge's horizon, a stopped count, entries and tiers, allocations, a listed delete, a source's visibility | Follow new behaviour | As strict |
| A wrong token in `export` | The known issue became a test of the refusal | Stricter |
| Stories for three bug scripts about mirrors | The scripts' set-ups are now impossible | As strict for what is still promised |
| Unit tests for the scripts about a zeroed tail and a huge page | The same | They guard the causes, but are **narrower**: no real count, lateness or memory is measured |

Two runs failed meanwhile. Seed 7011 of `TestMirrors` does not heal, with or without the repairs: a paired node leads for 147 s with no lease, and gives no reason. The cause was not found.
And `.ci/upgrade release` had 26 late replies among 27,527, on four cores that also compiled. Its other checks held, and the same history has 26 under the former notes too.

## The third review: jams, shared tiers and a shorter CI

A reviewer who wrote none of the changes read them from `e8f8de0b` to `675973b6`. Every verdict rests on reading alone: nothing was run, and nothing was repaired.

| Test | Change | Verdict |
| --- | --- | --- |
| `link/outage_test.go` | Lost the limit of 2 dials in 30 s after stalled handshakes | **Weaker**, declared. By its author's figure the product now makes 2.5, and so fails the old limit. New tests cover the jam itself, but not that rate |
| The race step, now `.ci/race` | Leaves out `gossip`, `tier`, `register`, `link`, `words` and the eleven kinds of seeds | **Narrower**, undeclared. All still run without the detector. A search for goroutines guards the five packages, but not what they import |
| `shelver/scale_test.go`, a load that is given up | Waits `LoadPatience`, 30 minutes, for the fold, and no longer 2 | **Weaker**, undeclared. The product now waits that long, and the limit follows its constant |
| The same file, cutting of segments | Expects no cut under `load-of-8000`, and the cut under `load` | Undeclared. Follows new behaviour, and both outcomes are still tested |
| Tests of real files in `importer`, `record` and `api` | Skipped unless `TIDEWATER_SAMPLES` is set | No fault tests, but **narrower**: no script sets it |
| Story `disk-back-to-old-witnesses` | The kill comes 1 s before the rollback | Declared. The same output is required, but the case of one instant is gone |
| Simulation, `forward.go`, `known_test.go` | Unpaired reads go forward under more faults | Stricter |
| Seeds of the simulation; `.ci/simulation`, `stress`, `later`; tests of placement | Moved | As strict |
| Lanes of `.ci/run` and `.ci/deep/run` | Other cores, order and priority | As strict: no step is gone |
| `netsim`, `simlink`, the worlds of `sim`, `link` and `register` | Tunnels, processes that share a host, uplinks; keep-alive follows the product | As strict |
| `simlink/jam_test.go` | New. Its settling time after blocked datagrams went from 15 to 30 s after a miss | Declared. Loosens no older test |
| Planted faults | Ported, and eight new | As strict |
| `gossip/relay_test.go`, `manifest/safety_test.go` | Ported | As strict |
| Judge, nemesis, recorder, driver, oracle; scripts in `bugs` | Import paths at most | As strict |
| `bench/hosts.sh` | A lost server's share is scanned elsewhere; filters are warmed too | Undeclared. As strict on answers, but the cache is warmer |
| `bench/field.sh` | Waits for links that are down too; warms for at most 15 s | Undeclared. As strict on answers |

After this review, the new lanes and the narrower race step were reverted, since they saved no time. So was the stricter rule in `forward.go`, with the cure that it tested.

## The fourth review: the fixes after 0.4.0

A reviewer who wrote none of the changes read every removed or changed line from `96bfe3b` to `29880d76`. Verdicts rest on reading, unless they name a run. The repairs are that reviewer's own.

| Test | Change | Verdict |
| --- | --- | --- |
| `sim/storms.go`, from `events.go` and `run.go` | Each mirror adds 4,687 events to a run's budget | **Weaker.** Under the old budget seed 110 of `TestUnpaired` fails, with 152,389 events of 150,000 |
| `sim/shelffaults.go` | A purge that vanished was asked for again at any head with a mirror | Was weaker. Now only if a folder was replaced or copied |
| `sim/paired.go`, `faults.go` | The operator accepts a loss after a reset of witnesses | Was too wide: the reset must now follow the write. It and `lacksLapse` [mend the judge](bugs/judge-blamed-four-sound-seeds.md) |
| `sim/write.go`, `network.go`, `mirrorfaults.go`, `process.go` | A refusal after a change of the lead; a fork's error; the judge's mistakes | As strict on answers |
| `sim/bound.go`, `forward.go`, `overload_test.go`, `stops_test.go`, `copy_test.go`; seeds that once failed | Fewer excuses. Every seed is kept, and played in every kind | Stricter |
| Judge, a node's own version | `may_lag` excused every node before `note upgrade` | Was weaker. Now only a machine that is noted as running 0.4.0. Over restarts it is stricter, though a version may be left out until the audit |
| Judge, 429s, seals and linearizability; recorder; `simlink/jam_test.go` | Fewer excuses | Stricter |
| `roster-newcomer-unheard` | Its planner now doubts at once | Had lost its case, which two members that are cut off together play again |
| Seven `found-*` stories | New set-ups | As strict: each still fails with its planted fault |
| `race-06-fast-clock-and-paused-planner` | Three members | As strict. It fails if beats are dated by their arrival, which the old one did not |
| `disk-empty`, `removed-witness-parts`, `stewards-change-in-service`, `snapshot-across-new-stewards`, `pledge-settings`, `race-07-delete-against-searches`; old members' cut among five | 25 s for 5; one member off for two; a partial search; `vouch`; witnesses back first; fewer expectations | **They ask for less availability,** which wider quorums, witnessed writes and the checks after new stewards cost. As strict on answers |
| Other stories, `known_test.go`, `bound_test.go` | An unwitnessed write is refused; wording; earlier timings are back | As strict or stricter |
| `.ci/old-pledges.py` | Took any refusal that named witnesses | Was weaker. It names one again |
| `.ci/upgrade` | A second client; the new run from 0.4.0, in which one of that release's own complaints passes | Stricter |
| `.ci/sources.py` | Counts full reads in the server's log; a large delete must wait | As strict |
| The rest of `.ci`; `store/fault_test.go` | More cases; `--allow-stale` for 0.4.0; a signature | As strict or stricter |

## The fifth review: the last fixes

Each change from `29880d76` on was read by a tester who did not write it. Verdicts rest on reading, unless they name a run.

| Test | Change | Reader | Verdict |
| --- | --- | --- | --- |
| `.ci/run`, `.ci/lanes.sh` | The timed steps run first | The tester of hosted mirrors | As strict. Its later `sync` was not read |
| 9b08ba48, f3d81d96; 7f2e716a, 20d15d08, 665e220f; 70e9976c | The fourth review's repairs; tests of thin lines; tests of shares | The testers of thin lines and of purges | Read, with no loosening reported |
| `filemodel_test.go`, `register/world_test.go`, the scripts of `experiments/replaced` | One more fault; a slow witness; more demands | The tester of the outline and of cursors | As strict, or stricter |
| Simulation, `missedReset` | A paired node with no open register and no lease may need `vouch` after a reset | The tester of cursors | The old judge [was wrong](bugs/reset-amid-pairing.md). The new one excuses only that state |
| Simulation, the purge command | It ends when its machine loses power | The same | The old harness was wrong, and its new test fails with it |
| `sim/rosterchanges_test.go` | Three expected failures became assertions | Three testers of cursors, in turn | Stricter, then weaker in 4496dbec, and as strict again in 0d9f8b48 |
| `TestReadsBesideWritesNeverGoBack` | Four more seeds, with unpaired mirrors | The second of those | Stricter: it now catches a planted fault |
| The map's test of a purge during a save | Its 410 goes only to the requests that catch up | The tester of dropped mirrors | As strict |
| The script of hands-4 | Replaced by a simulation | The same | The script holds, and the new test fails without the fix |
| `TestKnownOutages` | Two more stories | The third tester of cursors | As strict |
| `FuzzPlainWords` | Expects the plain forms of typographic signs | The same | Slightly looser at first. It now has that reader's form |
| Planted faults that moved with the code | Four | The testers of cursors and of dropped mirrors | The same faults. Each is caught |
| Simulation, `process.go` | A node that has a clock starts its task of embargoes, as a real one does | The tester of the last fixes | As strict |
| Seven planted faults that were missed | New tests; one fault now compiles, and one has moved | The same | As strict. No fault is now planted at `c.exposing`, which is thought to be redundant |

## The sixth review: tests that failed by chance

A test failed once in CI, so the tests ran on cores that stood still at random, for up to 1.5 s, beside a busy disk. The tester of web pages read each change, and planted faults where a row says so.

| Commits | Change | Verdict |
| --- | --- | --- |
| fb98a230 | A ledger's gets have the longest deadline | The old tests were wrong for a write in doubt. **A little weaker:** `TestAMirrorAnswersForItsNode` no longer needs the first get after a pause within 750 ms, which is not promised, and a short delay can hide in those gets. A plant that breaks the promised 2 s for good still fails it, and `.ci/take-over` judges those 2 s for searches |
| 13fa0193, 8b5ec047, 3034bfc9 | The same for other reads whose time is not the subject | As strict. Two plants fail the test of a slow reader |
| 6e094059 | Only the paused member is searched | As strict for it. The planner's own archive is no longer checked there |
| adc25d71, d5cde9f3 | A set-up's write is repeated after a 503; stock clients get long deadlines | As strict on answers and refusals |
| 1c64cc1c, d072cec7, 4d009003, 43dae195, 9b5bc12c, 2170797c | They wait for the real condition; one script's set-up has 60 s | As strict |
| 81503a46, ef11a218 | No sleep races the product; virtual time | As strict. Plants fail both |
| 6c762a4d | The timed steps' programs are built first | No limit, load or judge changed |
| 8cd01790 | [The judge of linearizability](bugs/judge-left-out-whole-records.md) leaves out less | Stricter, by the tester of clocks |

The timed steps of `.ci/run` are unchanged, and still fail if a core stands still for over 100 ms at a deadline. They also fail if the disk does for 2 s.

The testers of the last fixes read the later changes. The story `paired-operators-word` has one message's new wording, and is as strict. The test of a bucket's quota became an expected failure, since [its fix was taken out](bugs/keep-made-no-room.md).
The tests of full disks and of redirects are stricter about deletes. The last change to the latter, which withdrew an exception and its test, was not read.

## The seventh review: the changes after 0.5.0

A reviewer who wrote none of the changes read them from `916b90f9` to `acaabebe`. Verdicts rest on reading, unless they name a run. The repairs are that reviewer's own, and nobody else has checked them.
The judge, the nemesis and the recorder did not change, nor did a limit, load or seed of a timed step.

### Weaker, and repaired

| Commit | Test | What was lost | Repair |
| --- | --- | --- | --- |
| f4049db3 | `TestAnExportHasEachRecordOnceAndInOrderWhileTheyAreEdited` | Under the virtual clock no manifest came between its steps, so it never merged edits in among other records. A fault that puts them last passed three runs of three, and failed on real processes in one order of five | It waits for the manifest. The fault now fails four orders in each of three runs, and is among the planted ones |
| bde77e22 | `TestAMirrorGivesUpTheSideOfAForkThatItsNodeHas` | It waited 50 ms after its kill | The wait is gone. It passes at 77 moments of the kill within a second, as 0.5.0 does |
| bde77e22 | `TestPaceOfVersions`; the second write of a node that becomes busy | 100 ms of tolerance; a whole pace, and not a second less | Exact again; a second less again |
| 5fc63755 | Three tests of spreading layers, and two of keeping them | Any spare was excused, so they could pass with no keeper | A spare is excused only beside three of its group that are not |
| f9e6b3b8 | Searches of format 4 against a scan | Only points with one time were left | A segment with areas, spans and tags, beside one of today's format. The thirteen of points get fewer searches to pay for it |
| f9e6b3b8 | `TestAlteredDeltasAreRefused`, undeclared | The released form could accept an altered delta that gave the same manifest | It may accept none |
| 09ade2d6 | `members-1b` | The known issue had no test, though it needs no old release | A story in `TestKnownOutages`. Without the refused write its mirror answers |

### Weaker, and not repaired

Each would add to a run of CI that is already over its time.

| Commit | Change | What is lost |
| --- | --- | --- |
| a3c8916a | The race step plays 8 seeds of each kind for 16, and no story of the simulation | Those worlds under the detector. The 8 took 632 s on a crowded machine, and the stories once took over 1,000 s of CPU. Without the detector, CI still plays 500 seeds and every story |
| a3c8916a | The race step leaves out nine packages that drive the program | The detector on their own code and on the client. The program never had it there |
| a3c8916a | The scripts of open bugs run only in `.ci/deep/run` | `.ci/run` no longer notices a known issue that is gone or a set-up that broke. They take 180 s |
| 0ead9228, f4049db3 | 180 tests meet real sockets only in `.ci/deep/linked` | See below |
| 09ade2d6 | `.ci/old-pledges` is gone | Most scenes needed a member of 0.3.0. But folders with its pledges still open, and only the simulation now rolls them back or clones them |

### What the virtual clock hides

Each of the 180 ran once both ways, with the coverage of the commands, the client, `files`, `node`, its API and core, and backups. Of about 9,400 blocks that real processes reached, 65 were reached by no virtual run.
They are mostly the tuning of threads, the kernel's locks, the warden, writes that are held or abandoned, and the check of a followed address. Test by test, only the export above had lost its own subject.
`TestAResumedExportIsOfOneReaderAndOfThePresent` no longer gets its changes in several pages, which other tests do. Coverage cannot show a check that runs and is blind.

### As strict, or gone with the subject

| Commit | Change | Verdict |
| --- | --- | --- |
| 09ade2d6 | `upgrade release`, `old-planner`, the case `earlier`, the first scene of `.ci/hidden` | Gone with 0.3.0 and 0.4.0. `upgrade paired` is stricter, by two excuses |
| f9e6b3b8, ce49136e, 09f16411, 88b98231 | Version 3 of the link, old writers, coarse ranks, old planners and mirrors | Gone with their subjects. The readers that stay have tests |
| da907b20 | One library for the scripts of bugs | The same conditions, in those that were read |
| a3c8916a, 487036b9 | Lanes, watchers of stalls, the wait for the hypervisor, `Eventually` | As strict. No verdict reads them. `go test ./...` alone plays 8 seeds for 48 |
| d934e483 | Damage during a search; fetching ahead | As strict through the new cache; gone, and a test of a tiny cache is stricter |
| 799b9328, 57faed76 | Damage to tiers and packs; cold look-ups | As strict |
| 81bafb19 | Hidden rows | As strict against leaks, and five known issues became assertions. The tests that a stranger stays public went with the guessing |
| 850dcbff | A 409 became a 200 | Gone with mirrors that show hidden records |
| b591c3d1, aae757f9 | The oracle's shared scan | Stricter: its tests now judge both ways. One failed by chance, as the oracle named any of two wrong groups. |
| The same | Lost drivers, lost hosts, archives that were not loaded whole | As strict when nothing is lost. Otherwise the oracle can say less: a lost driver's writes may show or not, and an answer that needs unloaded records is not wrong, but is not good either. Clients avoid hosts that are known to be lost |
| 987b2736, 45de83ad | `TestSectionsMadeAsideAreTheSame`, `FuzzPlainStrings` | Gone with their goroutine and function. 459e06b1 changed no test |
| 4d940129, 075847f8 | Two stories expect the other fate of a refused delete when paired | As strict. Both fates are right, and the planted fault still fails its story |
| bde77e22 | The other tests of the pace; gossip's tests of loss and pauses | Rescaled to 20 s; unchanged |
| 5fc63755 | The limit on offers through relays | Half of three keepers, for a quarter of eight, which allows fewer messages |
| 69688032, 1b6b9c17, 9064ffc3, 017ac23c, d9816aba, 56ee4a5e | The planner, `rules`, `Wards`, the importer, the commands; sets that shrink | Names and places only; added |
| Planted faults | Ported; one went with old mirrors | 35 were planted again, among them all that seeds once found, and each was caught |
| 499210fa, d7d16d65 | A timeout of 30 minutes for the README's tests; other shares of cores; the oracle names the first wrong group | As strict |
| 0e02545b | An evening's events have a budget of their own, after two seeds went over that of a run | **Looser** for that new kind alone, whose budget was made for shorter runs. Every older kind keeps its own. Meddling still stops at 75,000 events, so a long evening gets none |
| `.ci/sources.py` | A read is repeated for up to 20 s after a 503, and the refusal is printed. The first poll was refused in a run in which a core stood still for 152 ms | **Looser**: a passing refusal no longer fails this check, which does not judge admission. Only its author has read the change |

## The review of nights: queued writes, home leases, resumes and marks

| Change | What | Verdict |
| --- | --- | --- |
| 9dc650db, the history's judge | A 202 is no acknowledgement, and its fate is one | As strict. A 202 that was not asked for, a fate that stays unknown, and a loss with no old disk each fail |
| ebd180cd, the simulation's judge | An unconfirmed answer is judged as of `unconfirmed_since` | Was looser than needed, and now holds only for a node that has had a clone. Deleted and hidden records were always judged as of the reply |
| 157ba8a1 | A 404 from before a clone began is no delete that it missed; a request for a fate is no entry | As strict. The second left the empty batch of such a request unnoted, which gave a false alarm. It now excuses a report of a loss, as that of a refused delete does |
| 4234d8a6, `.ci/promises` | The test of `vouch` starts as after a reboot; a third history | As strict; added |
| 6bc66edf | The story of a resume on a disk that lacks its own write was dropped | Was weaker, undeclared. Restored, and it passes |
| 75d66eb3 | The model of forks passes over a side that has removed all others | Was weaker at the usual depth, which does not need that. Only `-deep` does so now |
| 51a0af3e | The revert with memory spared mirrored nodes; 16 stories have a new wording | It now strikes those whose mirror is level; as strict |
| abcb3003, ff3bee1f | A home lease lasts its whole length; a known issue of thin lines became a test of its cure | They follow the product |
| Healing, after seed 118 of `TestPackets` | A mirror took the lead during the last search of the check, and the one write that followed went to its node. A real node passes that on, and the simulation's does not | The pair must now be level after that search too, within the same limit. The write must still succeed at its first try. A second reader found the limit and all other checks unchanged. But a take-over during that search now costs another round, where it could fail the seed, and why this mirror took the lead after the faults had ended was not shown |

## The review of imports and words

By reading, unless a row says more.

| Commit | Change | Verdict |
| --- | --- | --- |
| b93d3454 | `.ci/sources.py` counts full reads by the query's text, since its comment no longer reaches the server | As strict. The count must still be above 0, stay for a read of changes, and rise for a delete |
| 18d92e7b | The segment of format 4 has its terms marked as current | As strict for that format, its subject. Old terms have a test of their own, and [a real upgrade](trial-of-words-and-loads.md#the-upgrade) agreed |
| 60d4e67a, 6ec96e0c | The map's check of hosts takes the user `signed-out`; four wordings | As strict: the host is the same |
| 5182fc19 | A write under a hard limit must have 11 MiB, for 8 | Stricter. It is a least amount |
| 70d8ceba | The scanner's fuzz checks its flag `ASCII` in one direction, and in escapes too | As strict for answers. A flag that is needlessly off, which costs only time, would pass |
| 044f5714, 48d21efa, 81a1719a | A fuzz test moved; three known issues became assertions | As strict |
| 8e53b2de, 56fc5da6 | Two planted faults follow their code, and one is new | As strict. All three were planted again, and caught |
| `.ci/upgrade` | A kill is noted once every thread has ended, where the first was enough. The judge is unchanged | The note was [too early](trial-of-words-and-loads.md#the-upgrade). A second reader agrees: the kill's span grows only by the time that the process still had sockets. One run of `paired` passed |

## The review of cold reads, loads and upkeep

A reviewer who wrote none of these read each diff, and the seventh review's repairs as they now stand. The verdicts rest on reading.

| Change | What | Verdict |
| --- | --- | --- |
| a882216d | `.ci/sources.py` asks again after a 503 | **Looser**, as declared: a refusal of up to 20 s passes, and can lengthen a wait by as much. Every check of content stands, and searches there take partial answers, so no missing archive is hidden. Left |
| 23af28c3 | The cache's tests take a descriptor once | As strict. The race was in the test's own mapping |
| f4049db3 | Tests of sources, recipes and remedies run under the virtual clock | No assertion or limit changed. Real sockets and the race detector are left to the deep run, as the seventh review says |
| bde77e22 | The pace of 20 s | As strict since the repairs: the gap is exact, and the 50 ms wait is gone. The test of bursts under congestion now plays only the pace of a mixed alliance |
| 5fc63755 | Spares among keepers | As strict since the repair. The test of relays first waits a whole pace, and not 2 s |
| f9e6b3b8 | The code of old releases | Gone with their subjects. Format 4 is searched in stored segments, with areas and spans, and no longer in random ones |
| 09ade2d6 | Upgrades from 0.5.0 alone | `upgrade paired` is stricter, since it excuses no bad reply. The other scenes went with their releases |
| f2f97923 | A load is held for 10 s; the test of a price that is gone by a write's next try | They follow the new order. Two tests replace the second, and one of them requires that a burst refuses nothing |
| 59810ec7, 2aa74af9 | Threads for page faults; the shares of CPU at which a process rests | Gone with its subject; follows the product, and now times the loans too |
| df3a44d9 | How long a call to a shelf waits | Follows the product, and is still exact |
| 3b626b80, 2382f08a | Stored proofs of 0.5.0; when the RSA key is made | Stricter, since those proofs are that release's own; follows the product |
| c5245bee | The dealing of hosts, which is no fault test | A host may have 1.5 times its share of the build, for 1.25: **looser**. The 1.25 now holds for searches and segments |
| The cache's tests | Forecasts, and the division of memory | Ported, with more cases |

## The review of stalls and losses

By reading.

| Commit | Change | Verdict |
| --- | --- | --- |
| 96daadbf | Noisy machines hold up their packets, and `loss=` adds loss | Stricter for `noisy`. The other links draw as before. `netsim` only counts packets |
| 2d3d0d3f | `simlink` can start a machine cold, and set the length of a halt | As strict: the defaults, the limits and the draws are the same. The harness now builds its link itself, so `Sockets.Link` is left to the other simulations |

## The review of hints and backlogs

By reading. Neither piece of work changed a test of `sim`, `simlink` or `.ci`.

| Commit | Change | Verdict |
| --- | --- | --- |
| 3db40fe7 | The planner's tests renew leases between searches | As strict. They are about proofs, and no assertion changed |
| 9eda8e5e | `TestABacklogHasNoPriceUnlessItLasts` | **Looser,** with the rule. Backlogs that must pass are now 800 ms apart, where one clear ask had been enough. A lasting one must refuse at least 40 asks, where it was exactly 50. It must be forgotten in 1 s, for 3, which is stricter |
| 9eda8e5e, c31f224f | A slow node's test gives the time unread; a stall reports 20 ms, for none | They follow the product, and are still exact |

## The review of postings and waves

A reviewer who wrote none of these read each diff. No fault test of the store, the index or the shelves changed.

| Change | What | Verdict |
| --- | --- | --- |
| d5c699a5, b1afff1c | Which expected pages the cache keeps | Follows the product. It now bounds them on both sides, and requires that unused ones go. The check of a counter went with that counter |
| d5c699a5 | The forecast of a segment; batches of terms in the builder's test | Stricter: whole extents, and the lists too. It has more cases |
| 62a7415b | Absent ids that pass the filter | Stricter: 1 in 500, for 150 |
| 7efae145, 16724361, 4eb3b491 | Waves to shelves | Only added. The tests before them are unchanged |

## The review of the judge of relevance

A reader who wrote none of these read every change to the judge, the oracle, the recorder and the nemesis since 48367c3d.

| Commit | Change | Verdict |
| --- | --- | --- |
| 97120297 | A page is held to the weights that its reply gives | Stricter. The former check still runs on every page. A reply with no weights gets only that, and as before nothing here compares the weights with those of one index |
| 041c92ba | The scan keeps one entry of a map at hand | As strict. Only `place` writes that map, and it renews the copy |
| 6f6e7af8 | The nemesis gains `--absences` | As strict. No other mode or draw changes |
| e41d1818, 12ebb9d2 | The planner's tests of weights | **Looser,** with the promise: within 0.05 where they were exact, unless at most 32 archives all answer. An absent archive with no match must now not be missing, which the removed known issue asked |

## The review of closings, simulated links and allocations

A reviewer who wrote none of these read every change to `sim`, `simlink`, `netsim`, `.ci` and the witnesses' tests from 48367c3d to 2a2bdc98. The verdicts rest on reading.

| Change | What | Verdict |
| --- | --- | --- |
| 6f6e7af8 | The end of a seed kills a node that is still stopping; `.ci/skips.tsv` allows `needs -off` | As strict. Only the new kind of seed has such nodes, and the skipped test only measures |
| 6f6e7af8, 3b013f46, dd9a3908 | A kind of seed, stories, a round of `nemesis`, and seeds that once failed | Only added. No budget changed, and the earlier kinds draw as before |
| e41d1818 | Followers with narrow conditions | Only added. The earlier followers have the same two searches |
| 2d3d0d3f | The farm's halt is a field; a machine can start cold; `netsim` counts packets | As strict. The halt is still 100 ms, and a usual start does the same steps |
| 041c92ba | The oracle keeps its first page by time in a field | As strict. `place` is the only writer of that page, and sets the field each time |
| e21abd63 | Three tests take the least of ten counts of allocations, for the mean | The limits are the same. **A little looser**, as declared: an allocation that only some runs make now passes. Each test is about what every run allocates. Left |
| 0e8f98b3, 2a2bdc98 | Two tests of fixes, and a known outage | Only added, by this reviewer |

## Before sixty billion: the last changes

A reader who wrote none of them went through these, and ran nothing.

| Commit | Verdict |
| --- | --- |
| 6769df26, the race step | As strict. Its limit of 30 minutes now holds for each of a package's four processes |
| afa354d9, the check of many machines | **Looser.** An archive whose machine was replaced between the load and the first trial counts as not loaded. An answer that lacks its records is then not good, and no longer wrong. The report says so |
| 149bcfdc | Stricter, by one assertion |
| 0d215e53, 2a2bdc98, c5a5b000, 2d9737f3 | They only add tests. That of 0d215e53 makes no writes, and has no case of a real loss |

## After sixty billion: the judge, the checks on 8 cores, and the parts

A reviewer who wrote none of these read every change since 09016a56. The verdicts rest on reading, but where a row says otherwise.

| Change | What | Verdict |
| --- | --- | --- |
| 28155c74 | The judge of linearizability drops calls that others imply, and joins versions that no call found | As strict. A dropped call changes nothing, and its time contains that of a kept one which found the same. A search of all orders, written apart from the judge, gave the same verdict on 300,000 random histories. Of the 103,363 with no order, 54,578 had been shortened |
| a8427041 | The steps' order and cores | As strict: the same steps, seeds and limits. Timed steps have 4 or 8 cores, for 16. A run with empty steps gave all 24 verdicts, waited for the simulation, and failed when that did. Each lane spends its own copy of the wait for calm, so a run can wait 16 minutes |
| a8427041 | `stress`, on 8 cores | **Checks less,** since it runs for a fixed time. Its script is the same |
| e58a6fbc | The race step runs the dealt packages last | As strict. The same tests and limit |
| 6a5e0f55 | `promises` goes on after a failure | As strict. Any of its six commands still fails it |
| 06108f3b | The deep run's seeds, in batches; its alliance of 1,000; `stress` | As strict, but that it no longer replays the seeds that once failed, which `.ci/run` does. A batch of four now has a limit of an hour |
| 06108f3b | A test that fails with no fault spoils only its own planted faults | As strict. It catches none, and the run still fails |
| 0dcb36e5 | A test of allocations runs in a process of its own | As strict. The input and the limit are the same, and a child that does not report a pass fails it |
| a6116c1c | A machine that a driver never heard has not fallen silent | Stricter: fewer searches are set apart. One that counts as lost still does |
| `TestKnownCloneOfAProcessThatKeepsItsLease` | It copies the clone's state field by field | The same steps and assertions. It expects a known fault, so a field that it lacks can hide no other |
| The store's and the witness's other tests, with `fault_test.go` | Names of fields and methods | As strict. No input, limit or assertion changed |
| Planted faults | They follow the code to its new files | Each removes the same rule, and names the same tests. All 439 apply. The reviewer ran none |
| beb5ee53, 6b6c6813, 11ef98eb | [Fewer hits](fewer-hits.md) | Tests were only added, and the model of fan-out now heeds an ask's limit. The reviewer looked in the collector, the head and the planner for a wrong page, count or sign of more, and found none |
| `tree/known_test.go` | The manual may name a case of a test | As strict, and a named case must be in the test's file |
| `experiments/replaced/replace_hides_a_public_source.py` | Replaces a tester's script, since such rows are now held back | Follows the product: a new row may wait for `publish`, if the import says so. The old rows must stay public, and the hidden one hidden. The former script was not read |

The reviewer also compared each changed function of `store` and `witness` with its former text, for what a trace cannot show. The locks, their order, the paths of errors and the closing are the same.

## The review of readings, saved copies and guards

A reviewer who wrote none of it read bb0c2a6f, 1ba3cf64, 3525d867, 12dbc60a and 8565fd77. The verdicts rest on reading, but where a row says otherwise.

| Change | Verdict |
| --- | --- |
| `TestARowThatAKilledWriterHasCutReplacesNoRecord` | Stricter. A cut row that once replaced its record must now be refused, and `--whole` loads it |
| `TestKnownCachedFileThatConfirmsItsOwnGap` | Stricter. Its former case must now delete nothing, and it keeps the case with no header |
| The `load` helpers of `sourcetest` and `hiddentest` answer a first import's question with `public` | As strict on leaks, since no answer is laxer. **They cannot notice a needless question.** Only `TestAFirstImportBesideHiddenRecordsMustSayWhoSeesIt` is written for that |
| `experiments/replaced/answers_public` | As strict, for the same reason. It repeats only an import that was asked, which has loaded nothing. Run: hunches-2 in both forms, secrets-3 and their controls hold through it |
| The model of `hiddentest` gives flags when asked, and publishes what its library holds back | As strict on leaks, and it now shows that `publish` releases no own value. **Looser** on one point: a row that the library holds back without need passes |
| Three groups of cases get nodes of their own; `onOneNode` runs in sorted order | The same steps and assertions. They no longer meet each other's records, or in a random order |
| `TestAHiddenPhotographIsNotPublishedUnderAnotherPath` | Stricter. The flag that once published the picture must be refused |
| `TestAnUndoThatIsCutShortLosesNoSetting` | Stricter. It has no second run to mend the first |
| `planted_test.go`, `.ci/sources.py` and `replace_hides_a_public_source.py` give `public` in their set-up | As strict. That was the default, and no assertion changed. `check_empty_foreign_table` only adds a check |
| The planted fault "a hidden row leaves a node of 0.5.0" | It removes the same rule, and names the same test |

The reviewer then fixed [connectors-2](bugs/unreadable-row-hid-nothing.md), whose script could no longer be set up. Its replacement, `refused_file_does_not_hide_its_row.py`, only gives each case a latitude of its own and `public` at first.

## Three witnesses, resumes, fates and the permits of counts

A reviewer who wrote none of it read these, and ran the planted faults that a row names.

| Change | What | Verdict |
| --- | --- | --- |
| d576a7f5 | `goOffInTurn` leaves three members, and not two | **Requires less,** since the last two no longer write, which the changelog says. Its checks after each stop are the same. No seed now sends all but two off in turn |
| d576a7f5 | A floor of three in `evening_test.go`, `rules_test.go` and `witnesses-shrink-and-grow` | As strict, for the new rule. The sizes are still exact, and the lost write is still noticed |
| d576a7f5 | `auditWitnesses` | New. It passes a set that only grows, however small, and a pledge that a process only found pending |
| 727f5f5c | `TestARestartWithinOneBootResumes`, with two of five off | As strict for what is still promised. The cases that went were of a resume by one witness, which a new case forbids. It catches all seven faults of resumes and starts that were run. But "not after another process has claimed the key" passes with that rule switched off, and only the case of a revert with memory catches it |
| 727f5f5c | `TestAProgramRestartsWhileTwoOfFiveAreOff`; `nemesis --night` from four nodes | **They require less:** among three, a restart now waits. The first keeps its assertions. The nemesis was not run |
| 727f5f5c | The test of `vouch` keeps its note | Stricter: the node must wait though it could resume |
| 05afb0a3 | The known outage after a fork has seven absent | As strict. Its former story must now be acknowledged |
| bbde4e4a, dbe75906, 0d49b84b | The mirror's harness, `takeDataOf`, and the calls of `Held` | As strict. No input or assertion changed |
| f54eb813 | The judge takes a fate of 409 across a new key | As strict. It took a 410 in just those cases, and both leave the write as one that may have happened. Any other 409 fails, with a test |
| 727f5f5c, dbe75906, 0d49b84b, ba60bc7d | Eight faults were planted anew | Each was run, and is caught. Seven remove the same rule. "A resume takes either witness" became "A start takes one of two witnesses" |
| 0d49b84b | "A remote client's search does not linger" was left as it was | It still applied, but no longer compiled, which `--check` cannot see. It is planted anew, and is caught. The other 134 in the files that had changed by then compile |

## After 0.6.0: restores, purges and merges

A reviewer who wrote none of it read 238a0f51, ed382dc4, faccad01, 78b972b5 and eaa1e80d. The verdicts rest on reading.

| Change | What | Verdict |
| --- | --- | --- |
| `disk-back-to-anything`, `disk-lost-after-quick-restarts`, `pledge-narrow-after-roster-changes` | A wiped node runs for 15 s before `accept-loss` | As strict for the new rule, by which that command gives up only what the node has reported. The expected output is the same |
| `found-witness-just-started`, `witnessed-restored-and-lying` | The same | **Check less.** They are about a witness that has just lost everything, and it now has 15 s more to learn of its wards. The first case of the former, a plain restart, is as it was |
| `unproven-copied-folder` | A longer message | As strict |
| The nemesis | It repeats `accept-loss` once, if a node with a whole old folder asks | As strict on answers: the judge excuses no further write, since the node took none between. **Looser** on recovery: a node that asks twice without cause passes |
| The fleet's runner | It starts an emptied node before `accept-loss` | Set-up only, and never run |
| `forwardtest` | The record written after a restore must reach the shore | Follows the new rule, and is as exact |
| `TestALateDeleteBreaksNoBackup` | Replaces the test of the known issue | As strict for a delete that fails and is carried out later, and adds a killed command. It no longer has a bucket that reports success before it deletes |
| `log_test.go`, `rosters_test.go`, `restoredboat_test.go` | More routes, more commands, exit code 1 | Stricter |
| Three planted faults | They follow the code | Each removes the same rule, or that of `accept-loss` its successor. All apply. The reviewer ran none |

That reviewer then changed three. Nobody else has checked the two scripts. `TestABackupGivesANewFolderItsPapers` wants the backup's mirror printed, and no longer set. The scripts of `recipes-2` and `recipes-3` now show [what is left](bugs/a-rebuilt-node-undid-revocations.md) of those bugs.

## After 0.6.0: the shorter checks, and the alarm

A reviewer who wrote none of it read these changes, and ran neither `.ci/run` nor `.ci/deep/landing`.

| Change | What | Verdict |
| --- | --- | --- |
| 9831f72f | `.ci/run` and `.ci/deep/landing` together | As strict. Every step is still in a lane and in the report. `landing` has the fixed seeds (500, for 100), the whole race step and the upgrade from 0.5.0. It lacked the sample files, and now has them |
| 9831f72f | `.ci/run` alone | **Checks less,** by those three, and adds the upgrade from 0.6.0. Only `.ci/deep/run` calls `landing`, so somebody must run it for each change |
| 9831f72f | `.ci/race --concurrent` | It goes by a pattern, so a package that is shared only by others' goroutines waits for `landing`. Without the flag the tests and limits are the same |
| 9831f72f | `thousand` and `overload` run in spare time | As strict: the same seed and plants, on a virtual clock. `thousand` may now take 80 minutes for 30, so a hang is found later |
| 9831f72f | `build-release.sh`, `deep/run`, `deep/releases` | As strict, with one more release. A failure of `landing` fails the deep run |
| 938caafa | The index's oracle | Stricter: it also orders by the digits that a rank lacks |
| 3d999948 | `TestKnownHangUpUnderTLS` became two passing cases | Stricter: it now requires the refusal and its coverage. It sets its own standby, so `TestAReplyLeavesWhateverItsHandlerWaitsFor` is what tests the routes |
| b1ea4ba4 | Three tests make their scratch file by another call | As strict |

## After 0.6.0: the judge, and the reviewers' own changes

A reviewer who wrote none of it read these, and ran each test and planted fault once. The six seeds of 0218d0da were not run again.

| Change | What | Verdict |
| --- | --- | --- |
| 0218d0da | A copy of a disk keeps `uncopied` | Sound. It is set only if the process died in a refill, and lets the store be just what it was before. A node that answers without an acknowledged write still fails `auditCurrent` |
| 0218d0da | `addUnsettled` skips a queued value that an acknowledged write replaced | Sound. It allows no new value, and forbids the revived one. If the clone lacks the later write, `auditCurrent` has judged that loss first, and that id then goes by the clone's disk |
| 0218d0da | `lacksClosing` | Sound. It excuses only the asking for `accept-loss`, by a node that lacks no write, so it can hide no loss or wrong answer. It could pass a needless question: `bothWentBack` stays true for the rest of a run, and sequences are compared without their epochs |
| aae76608 | `TestAPriceLimitsTheRequestsForStatisticsButNotBelowTheFew` | Stricter at 32 archives, where the old test required what broke a promise. At 48 it has the old limit and tolerance, but **does not compare** the mean length |
| 78b972b5 | Two faults planted anew: 339608, and "A part-time planner may lag" | Each removes the same rule. Both are caught, by tests that pass without them |
| 1695bb74 | `TestABackupGivesANewFolderItsPapers` | As strict, for the new rule. A bare folder must still get the mirror. One with settings must not, and must be told of it |
| 5555382b | `refused_file_does_not_hide_its_row.py` | As strict. Only its set-up changed. It shows all three cases at 0.6.0, and now holds, as does its control |

That reviewer replaced two scripts in `experiments/replaced`. Both hold, and so do their controls. Another person compared them with the originals: only the operator's steps differ, and no verdict.

| Original | Replacement | Why |
| --- | --- | --- |
| shelves-13 | `shelves_refuse_a_restored_node.py` | A restored lone node waits for `vouch`. The script requires that question, and vouches once. The shelves still refuse the node at first, so the fault is reached |
| triage-N3 | `crash_loop_then_lost_disk.py` | `accept-loss` gives up only what the node has reported, so the node starts first. One run of it must still do, 15 s after the loss as before |

The original of leads-6 cannot be set up at 0.6.0 either. [Its replacement](check-of-the-first-fixes.md#scripts-that-were-replaced) holds at both.

## After 0.6.0: hedges, weights and handshake gates

A reviewer who wrote none of it read a18d15d3, aae76608, fab6ee27 and 0febcfe4. The verdicts rest on reading.

| Change | What | Verdict |
| --- | --- | --- |
| `TestAPriceLimitsTheRequestsForStatistics` | Replaced by `…ButNotBelowTheFew` | Stricter at 32 archives, where weights must now be exact. At 48 it still requires the limit, and rarities within rounding. **Checks less** in one point: where the limit applies, the mean length is no longer compared |
| The scans of the planner and the shelver | They compare `Rest` | Stricter |
| The shelver's rig | Slow and failing reads, and more kinds of value | As strict: all are off unless a test sets them |
| `TestHedgesAndFailuresCountEachSegmentOnce`, itself new | 40 rounds for 60, and one comparison in each for two | Fewer random queries, but each round now checks an exact count, and has more failures |
| The harness of `peer`, and `links_test.go` | They count a gate's waiters too, and require the token | Stricter |
| `edge-2`, `edge-4` | Removed with their known issues | As `bugs/README.md` says. No script now starves a whole start; `experiments/crowd/restarts.py` is run by hand |
