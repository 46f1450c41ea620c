# The check of the seams

**Status: a record** of the code of its time.

A tester who wrote none of the code tried six changes on real processes: reads that wait for the mirror, the lazy release and the reset of clients, the write and the start in `core`,
the link's core, the lookout without its timer, and the retired pledges with the stewards' new waits. The runs are of 38e3cd80 to 7ca6473d. None is left out.

No acknowledged write was lost, no match was wrongly left out, and no coverage was false. One known way to get a deleted record was reproduced and cured.

## Runs

| Checker | Runs |
| --- | --- |
| [The project's](history-checker.md), with partitions | 12: 14 mirrored members, eight times with seed 9101; and 10 and 30 mirrored, and twice 30 with changes of the roster, upgraded from 0.3.0. It takes no fewer than 10 |
| The same, behind [emulated links](test-network.md), with kills and pauses | 3 of 10 mirrored members: `profile,open,healthy,ashore`, `thin` and `thin,cut=2`. A fourth, at `cut=4`, never began: a first bulk took over 3 s to reach its mirror, and was refused |
| The [outside one](last-check.md), with remote clients | 11 of 3 or 8 members, with and without mirrors, under `manifest`, `anything` and `area`; three of them over TLS |
| The same, beside 0.3.0 | 4: two upgrades of 8 members one machine at a time, and two of 4 with every mix of old and new planner, owner and mirror |

The outside checker gained clients whose links go down for 0.2 to 12 s, beside others that keep the watermark moving. Its old planners are the control: they broke the promise at once.

## Cases and violations

| Promise | The project's checker | The outside one | The same, beside 0.3.0 |
| --- | --- | --- | --- |
| Saved | 1,385,732, 0 | 2,274,893, 0 | 959,298, 0 |
| A failed write undoes no later one | | 92,406, 0 | 48,751, 0 |
| Reads go forward | 203,145,968, 0 | 2,318,618, 42 (a) | 987,526, 67 (a) |
| Deleted | 108,136, 0 | 2,367,299, 1 (b) | 1,008,049, 66 (c) |
| Of those, or besides: a delete overlaps the reply | 11,712, 4 (d) | 553 held up for over 1 s, 0 | 338, 59 (c) |
| No false elimination, by `as_of` | 419,884, 0 | 557,993, 0 | 324,237, 0 |
| The same, with `after` | 78,625, 0 | 87,568, 0 | 38,311, 0 |
| True coverage | 278,471, 8 (e) | 253,827, 0 | 104,656, 0 |
| Forward only | 633,487, 0 | 278,225, 0 | 126,780, 0 |
| On time | 251,619, 626 (f) | 243,912, 87 (f) | 101,077, 58 (f) |
| An old disk does not answer | 36,834, 0 | 644, 0 | |
| Heals | 242, 0 | 53, 1 (g) | 24, 0 |

- (a) The outside checker also counts [the failed write](bugs/failed-write-seen-and-gone.md), which the promise exempts. We traced all but 7, and each had shown a write that was never acknowledged, during a cut.
- (b) Undecided. The reply's head came before the acknowledgement, and the recorder stood still across that. Later runs asked the kernel when the last byte came, and found none in 1,289,531.
- (c) Every one was sent by a node of 0.3.0, which [has that bug](bugs/record-sent-again-after-delete.md). No new planner did it, whatever the owner.
- (d) We blame the recorder: see below.
- (e) Our own script. In two, it noted a node as down before it sent the signal. In six, the emulator, which slows a machine by signals, woke one that we had paused.
- (f) Nearly all with 16 to 30 processes and the recorder on one core, or at a machine that the emulator slows. On three cores, seed 9101 had none in 16,885, 30 members none in 20,526,
  and 30 mirrored ones 7 in 18,873, of which the five listed came just after all 60 were upgraded. On one core and six rounds, this release had 196, 114, 105 and 24, and 0.3.0 had 22 in its one run.
  In three rounds, taken in turn, it was 28, 3 and 26 against 3, 37 and 14. That does not settle whether a starved start has become worse.
- (g) A copied folder under `anything` waited for `vouch`, as documented. That run also fails the checker's rules for an alliance with no fault.

Three writes took 5.4 to 6.8 s to be refused, and one delete at a node of 0.3.0 took 18.6 s. Earlier checks saw both kinds.

## Aimed at the code

| Attempt | Result |
| --- | --- |
| With no timer running, a write is given up during a pause and a later one follows; in one or many packets, on old and new connections, with and without TLS | 600 pairs, none undone. 113 later writes got a 503, against 121 in 0.3.0. None of 200 writes in sequence did |
| Clients keep their connections while a node waits for its paused mirror, and restores an old or empty disk | 3,205 requests, with no hang-up, short page or late reply. Four stops in that wait were clean and prompt |
| Beside a writer, among 9 members of one release or both: a reset of witnesses, a snapshot from before it, a reset while down, `vouch`, and bound and unbound newcomers | No snapshot answered. None of 20,892 gets was a 404, and none of 2,693 complete searches missed its record |
| Remote clients stop reading for 13 s | 54 got their replies, and 18 were reset: see below |
| Reads beside a bulk of 6 MB, with the mirror behind 4 Mbit/s | 440 of 440, within 44 ms, if the planner reaches the mirror |

Slow name servers, round trips of over a second, and a change of stewards were read, and not tried.

## What was found

**A planner that cannot reach a mirror loses the archive during a slow write.** The node parks every reply, and the hedge has nowhere to go. In the bulk above, each request for 9 s was refused; 0.3.0 answered all 452.
It is the price of [reads that go forward](bugs/reads-went-back.md), and is now a known issue. The cure is to park only the reads that a pending write could change.

**A client that shrinks its receive buffer after connecting, and then stops reading, is reset.** 0.3.0 served it. Its machine drops packets for which it had offered room, which looks just like a link that is down. The manual now says so.

**The recorder dated some replies by their sender's death.** One starved run had four records arrive 85 to 828 ms after their deletes. But all three planners were killed just then, two replies of one had the same
timestamp, and the deletes had ended early, which takes the client's acknowledgement. A FIN joins the unread bytes before it and gives them its timestamp, as `TestAReplyThatLayUnreadIsNotDatedByItsSendersHangUp` shows.
The recorder now asks when data last came. Two more runs of that seed on one core had none in 3,401. The history itself cannot prove this reading.

## The two cases that were left

**A search of over 8 s whose owner restarts is cured.** Pause one member, search with `deadline_ms=10000`, restart the owner at once, delete, and lose the reply's first packets: the record came in 3 of 3 tries.

| Option | |
| --- | --- |
| Every start holds deletes longer | 12.1 s would do, and not the 19 that we had thought. But it moves five waits and two promised figures, and does nothing for an owner of 0.3.0 |
| The planner asks the owners again before it sends | That round trip comes after the deadline, and fails if the delete has begun |
| **A remote client's search for records gets at most 8 s** | Taken. It works with any owner. A search that needs 8 to 10 s now succeeds only from the node's own machine, or through a proxy there. Counts keep their 10 s |

**A paused node whose client acknowledges a trickle is not.** Only the kernel runs, and no socket option gives it an absolute deadline. A second process could hold the socket and reset it, but a frozen container stops both.
An owner that waits until it is told would never finish a delete beside a dead planner.
