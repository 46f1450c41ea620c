# A half-dead machine kept its sound partner from serving

**Found** in a [run of a billion](../full-size.md), with 1,000 mirrored archives on 108 machines.

**How it showed.** One machine lost two thirds of its CPU, and for ten minutes its connections came and went every 10 to 40 s. Archives whose node was there were missing from 9,000 searches, and 7,900 writes got "neither of the archive's machines has the lead yet".

**Cause.** The register knew a machine only as there or away. A node took the lead back whenever a quorum answered it once, with or without a link to its mirror. Its next write then cost the mirror its lease, or stayed pending there, so only the sick machine could answer.
A sick follower did less harm: each lease that it asked for held the leader's writes for up to 3 s.
The logs do not record changes of the lead, but three mirrors refused writes with "the lead passed to the archive's other machine". The rest is from the simulation and the code.

Most of the refused writes had another cause. The driver turns to a mirror only if the node refuses the connection, so it went on writing to nodes that could reach nobody. No change to the register helps those.

**Fix.** `register/health.go`. A machine *lapses* when a quorum of its witnesses give no reply for 3 s, and a node also when the lead is taken from it. One lapse costs nothing, and a restart forgets all.
Another within a minute brings *probation*, for a third of the time from the first to its own end, between 15 s and 2 minutes. Its requests say so, and witnesses pass that on.

| On probation | Unless |
| --- | --- |
| A node does not claim, and its mirror takes over once a write holds it up | The mirror is gone or on probation too, or the register is to be closed. A change of witnesses waits only 15 s |
| For the first 15 s, a follower asks for no lease | The leader is gone or on probation too |

Only who asks for what has changed. The quorums, leases and waits have not.

**Test.** `sim.TestTheSoundMachineServesBesideAJammedOne` jams one machine in another way every 3 to 20 s: up to 60% loss and 2 s of delay, with or without its link, or not at all.
A write that fails at the node goes to the mirror, and only that try is timed. These are sums over 12 seeds, of the four minutes after the first. The test plays three.

| Jammed | | Searches that lacked it, of 11,520 | Writes refused at both, of 2,880 | Slower than 1 s | Changes of the lead |
| --- | --- | --- | --- | --- | --- |
| The node | Before | 2,198 | 557 | 1,147 | 280 |
| | After | 42 | 4 | 69 | 5 |
| The mirror | Before | 0 | 0 | 934 | 0 |
| | After | 0 | 0 | 58 | 0 |

`register/health_test.go` has the single rules. No jam was tried on real processes.

| Tried | Outcome |
| --- | --- |
| Probation doubles at each relapse, with no lease throughout | No failure and no slow write in 6 seeds. But a minute's storm then cost two more with one machine answering, and `register.TestSeeds` allows 40 s |
| Only silence is a lapse | At 30% loss a node still heard three of six, and the lead changed four times in 6 s |
| A mirror takes over at any write of a node on probation | It failed the first write of a node that had recovered while idle |
| Any silence is a lapse | A mirror lapsed at each change of witnesses, since it had yet to ask the new ones |

**Cost.** For 15 s after a relapse a follower is not ready and refuses gets. If the leader dies just then, nobody answers for up to 2 s. A node that is slow but never lapses keeps the lead.

## A mirror that was missing for a minute

In the same run an archive whose node had lost power was missing from about 4,000 searches in each of two trials. We found no fault of the register's in either.

- In the first, at 8,000 searches a second, the mirror logged that it was overloaded. An archive with both machines up was missing as often.
- In the second, 670 pairs lost their link within 2 s, and had it back 28 s later, as when one of three sites is cut off. The mirror was in that site, with two of its first six witnesses, and needs four to answer.

Coverage said `unreachable` because it gives the node's reason when both machines fail, whatever the mirror's was.

## A mirror that keeps crashing

An independent test on real processes found no lost write and no stale read, in 26 pauses and 25 kills. But each restart of a mirror deposed a node that was on probation, which counted as another lapse.
Ten kills left 270 of 5,329 searches incomplete, against none before probation existed. A lead that is lost during a probation is now no lapse, which left 52 of 4,422. `register.TestASecondMachineThatKeepsCrashingDoesNotProlongAProbation` fails without that.

## A node that came back too soon

A developer played 32 seeds of the test above, and one to three missed its limits. Of 96 with a jammed node, six did, for four causes.

| Cause | Fix |
| --- | --- |
| Any reply within 3 s counted as health. A node that was still jammed deposed its mirror, with a claim that it could not finish | For a minute after a lapse or its probation, a node claims beside a live leader only while a quorum answer within twice their best time and 250 ms |
| A probation was set when a lapse began, so a long lapse earned a short one | It is set when the lapse ends |
| A hand-back that failed taught nothing | After one, all of the series beyond its first minute is added, up to the same 2 minutes |
| Its own jam made a node want other witnesses, for which it waited only 15 s | Not after a hand-back has failed, or while it is slow |

`register.TestAMachineThatIsStillSlowAfterALapseLeavesTheLeadAlone` and `TestAProbationGrowsWithALongLapseAndAfterOneThatWasTooShort` fail without the first three, and seed 1 of the test above without the last.

**Still open.** One of the 96 still misses a limit. In seed 9 a node that had the lead back was slow for 14 s without a lapse, and 95.3% of searches were complete.
Counting slow replies as a lapse made it worse, at 7 of 128: the node more often came back after 15 s, probably to change its witnesses.

**Cost.** A node whose round trips have grown for good gets the lead back a minute later. After a failed hand-back, a change of its pledge can wait 2 minutes.
