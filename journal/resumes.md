# A restart within one boot

**Status: current,** but for the resume by one of two witnesses, which was [taken out](bugs/vouched-copy-beside-a-resume.md). With it went the case that this began with.

## The problem

With one of three members off, a restart of another's program stopped both that were left: 0 of 90 own searches, and no write.
A start needs both of two witnesses and both other members, because a reboot and a rollback give a node the same bytes. The third member then lost its lease with its last witness.

A process that is only paused needs none of that. So the question was what a successor must show to count as the same process.

## What it shows

The mark already says how far the folder has come, and is written before each reply. So the **trail** is a second copy of it in a `tmpfs`, at one more `pwrite` for each write or batch.
The roster's version goes there too, before any member is told of it. What changes only in a Tick is in a note beside that.

| Option | Outcome |
| --- | --- |
| Need a lease quorum of the witnesses | It is smaller than a read quorum only of two and of six. Of six, three would no longer bear a liar beside a folder that was left behind, and a node cannot write with three. So only the set of two changed |
| Need no half of the members | Not built. A node whose roster has not gone back may count itself, as its planner does. That is enough among three and among five, and keeps every argument that rests on a half |
| Take either of two witnesses | Unsafe in the model. A virtual machine can be reverted with its memory while the node is stopped, so two processes read one note. One resumes by the first witness and writes, and the other by the second. The note now names one |
| Vouch for every ward after a resume | Unsafe in the model. A process passes its own check from an old disk long before it has caught up with its wards, and a second restart would hide that. The note lists them |
| Confirm those wards at once | Not built. A ward that runs learns of the new process by being called, and only an unconfirmed one is. So the inheritance takes the place of a merge, and of nothing else |
| Leave registers alone | A pair beside the restarted node took no writes, since catching a witness up needs both. It inherits that too, after the usual 3.1 s, which covers the leases that it has forgotten |

## What is left

- A process that was vouched for, or is waiting out a predecessor, leaves no note.
- Only Linux has a folder that is known to be memory.

## Evidence

| | |
| --- | --- |
| `experiments/restarts` | 13 cases are safe over 174 million states, with clones, rollbacks, reverts with memory, witnesses that restart, and sets that shrink and grow. All 10 planted faults are caught. It leaves out rosters, pairs, liars, `vouch` and six witnesses |
| Simulation | 598 seeds of `TestRestarts`. Three nodes in four resume in every other kind too |
| `tidebench nemesis --night --nodes 3` | Every promise held, over two rounds |
| Real processes in network namespaces, one run | 90 of 90 own searches complete, 90 of 90 writes, and 90 of 90 searches of all archives that the absent one cannot match |

Two seeds failed on the way. Seed 62 of `TestRestarts` rolled back a node whose mirror another fault had replaced, which loses both disks; the new fault now spares mirrored nodes.
Seed 66 of `TestMixed` was an old fault in a new history. A node that had forgotten all its wards was ready at once, two pairs took it as a witness, and one more stop left them unable to catch it up. It now waits those 4 s.
