# A node that is cut off serves its own people

**Status: current.** [The manual](../docs/cut-off.md) has the rules. This page has why they are so, and what is still lacking.

## The problem

A node that lacked its witnesses refused everything, 7 s after they went. So an office whose line was down could not search its own archive, and nor could a member whose only partner was off.
Two things cannot be had. An acknowledgement needs a round, or a rollback would lose it unseen. And a node that is cut off hears the same silence whether or not a clone has taken over, so for as long as it answers, a successor may acknowledge no delete.
Everything short of those can be had, if it is labelled.

Real processes, each in a network namespace, with tiny archives, `home_lease = "168h"`, one run each on a busy machine. A client at each running node searches and writes once a second.

| | 0.5.0 | Queued writes alone | With the home lease |
| --- | --- | --- | --- |
| One of five has its line down for 75 s | 0 of 65 searches, no write | 0 of 65; 65 of 65 queued | 65 of 65 unconfirmed; 65 queued, and found by the others afterwards |
| The only partner is off | The same | not run | 65 of 65; 65 queued |
| Two of five go off together | 0 of 135, no write | not run | 135 of 135; 135 queued |
| From the end of the cause to the next acknowledgement | | 0.8 s | 0.8, 0.3 and 0.4 s |

An import of 600,000 rows was queued in 6 s. The witnesses had it within a second of their return, and the idle node used 0.2% of a core meanwhile.
With real builds, a node of this release ran beside witnesses of 0.5.0 and took no home lease, and an old copy under 0.5.0 could not take over from one that had it.

## Queued writes

A node with no mirror already stored a write before its round, so a queued write is just one that had a 503 and did happen. Nothing changed in the protocol. The work was in what surrounds it.

- **One place turns a success into a 202.** A request can make several writes (a guard, a setting, the records), and there are a dozen handlers. So `api.receipt` wraps the reply, and inside the node a queued write is an *error* with a token. A path that forgets about queues refuses, and cannot acknowledge.
- **Its fate is asked for by an empty delete.** `EarlierDeletes` already waited for a round and for every search that holds a deleted record. So a 202 need wait for no reader, and the 200 has every promise.
- **A refusal is never queued.** A 202 for a delete of an absent record would have been harmless, but a 409 or a 412 cannot be put off, and one rule is easier to state.
- **A writer plans without a lease.** Its round then proves that the reading was current. But a listing, the echo of a `PATCH` and the 400 of a bad one can carry a record, so those need one of the two leases. That is why a second import needs the home lease.
- **`forward` goes on past what is only queued.** Keeping its place literally would deliver one batch of 1,000 while the boat has a link. It keeps the queued deletes instead, which are all that `--from start` could not find again.
- **The node runs the next round itself,** or `status` could never say that the queue is empty. The first version asked whether it had its lease from the task that this question wakes, and so spun while its links were up and its lease was gone. One seed in 280 showed that as a storm. No real run did, since their links were down.

## The home lease

| Question | Choice | What lost |
| --- | --- | --- |
| Which reads? | Searches and counts of the node's own clients, with `min_coverage` below 1. That leaves out gets, and every client that reads no coverage, by a rule that was there already | A new parameter |
| How does the answerer know? | A flag in the ask, which counts only from the node's own planner | Letting in all of the node's own asks, and marking the result at its end. A get and a cursor of changes would have had to be taken back afterwards |
| Where is the debt? | In the folder and in the claim. The claim's list of witnesses was empty, and 0.5.0 signs, stores and echoes it unread | A new stamp, which would need all witnesses upgraded before the node could start |
| When the debt grows? | The claim is signed again under the same incarnation. A witness keeps the first that it gets, and one that held the creditor's gets the later | A new incarnation, which begins the check again and voids a `vouch` |
| How is it paid? | By the monotonic clock, noted each minute | A date. One wrong clock would then bring back a deleted record. The price is that a machine which runs 8 hours a day pays 7 days in 3 weeks |
| What does `vouch` owe? | What the witnesses show. Until a claim quorum of those witnesses has been heard, deletes wait; if no witness can know, it owes its own setting | Always owing. The usual `vouch` is an office that has rebooted while a partner is off, which would have cost it a week of deletes |
| What stops a successor of 0.5.0? | Witnesses refuse its claim, unless it has seen the holder end. So a node takes no home lease while any of its witnesses is of 0.5.0 | Only a new format of the folder, which a snapshot from before the upgrade does not have. We have that too |
| What is a physical machine? | No hypervisor flag on x86, and one shared address of a PCI card that its maker assigned | Equal sets of addresses: a card whose driver is late would cost a week. The DMI id needs root |
| And a pair? | No home lease, and none is formed while there is a debt. So the register needs no rule | |

### What the model found

`experiments/homelease` has two machines, up to four witnesses, rollbacks, wrong vouches, resumes, changes and resets of witnesses, and processes and witnesses of 0.5.0.
Its 14 cases are safe in 15 million states, and each of 12 planted faults is found. It leaves out writes, rosters, liars, six witnesses and lengths of time.
Both of these were in the first code, which had passed 280 seeds:

- **A start after a `vouch` passed over the original's claim.** The mark says that all claims up to the last check are accounted for, and a vouched check has heard none. The notes now keep the earlier bound until the witnesses are heard.
- **A vouched copy took a home lease from one of two witnesses,** while the original deleted with the other. It now takes none until it has shut others out.

A third came from reading the code again. The request for a fate waits for the debt only if there is a delete to wait for, or no sync would end well for a week. That passed over the deletes of an earlier process,
which is right only if the creditor is that very process. The model has no writes, and no seed had a copy with a home lease beside an original with none.

`seeds.TestAlone` adds home leases, queueing clients, dropped lines and unseen clones to six kinds of run. Beside the usual judge, it requires at each acknowledged delete that no other process has a home lease. With deletes that do not wait, 7 of 60 seeds fail.
`experiments/planted/alone.py` has 21 faults. At first no test caught two: a claim that is not signed again, since every clone knew of its debt from its folder, and a home lease for every ask, which the gate hid.
A history of 10 real nodes under faults, with 1,009 queued writes and 240 unconfirmed answers, broke no promise. The checker makes no clones, so it holds those answers to all that it holds others to.

## What stands in the way

- **A restart while cut off ends the service,** even within one boot. The resume note shows that the folder is current, and could carry the home lease over. But the node would then answer and queue before its check, which no state allows, and which is not modelled.
- **A boot while cut off** needs the operator's word each time. Trusting the disk would return deleted records after a rollback.
- **No physical machine was at hand.** The test reads a made-up `/sys`. Machines with ARM processors, and macOS, count as virtual. On macOS the folder's lock passes for proof of an end, as it does for the 10 s lease.
- **The known limits of the 10 s lease now last as long as the home lease,** in marked answers: clocks that a hypervisor has stopped, and a clone of memory.
- **A stale debt can come back.** A claim shows the debt of its start for as long as its process runs, so a folder that is restored from before that start owes it again. `--ended` clears it.
- **`status` forgets the queue's count at a restart.** The writes stay, and the start's own round covers them.
