# Recovery: knowing that a disk is current

**Status: current in part.** The mark, the lineage and the poll stand. Since [witnessed-writes](witnessed-writes.md) a write waits for its witnesses, and a pair goes by the [register](register.md).

## The problem

An old disk is consistent with itself. After a delete it may even match the network's manifest. The evidence has to be somewhere else,
and leaving it there must not put a network round trip or a second sync into each write.

## What is compared

| candidate | what it misses |
| --- | --- |
| The write sequence | After accept-loss the numbers are used again, so another history can be "ahead". |
| Incarnation and sequence, as a pair | A copy taken before an idle restart looks old, though it lacks nothing. |
| **Whether the disk's lineage holds the write** | Nothing that we know of. |

The lineage lists each process that could write, and the sequence that it found. A write is named by the incarnation that made it. The same list answers for `after`
tokens, so a lost write is not reported as held when its number comes round again. It grows by about 25 bytes a start.

## Where the evidence is

| place | catches | cost for each write |
| --- | --- | --- |
| The mark, beside the key | Any rollback of the data folder, but for the last 10 s before a power loss | One overwrite of 128 bytes, no sync |
| Witnesses | A rolled-back machine | A signed report: at once from a quiet node, else at most once a second at 1,000 members |

Both use slots that divide a sector, and are synced by the one timer that an idle node has. Syncing the mark with each write would double the syncs, to catch a
power loss together with a rollback that no witness heard of.

A witness is three registers for each owner, each keeping the highest value: the claim of an incarnation, the progress, and the newest pledge's number and witnesses.
The owner signs all three, and checks a signature only when an echo is news to it. So one bad witness can withhold evidence, but cannot invent a loss or a rival.
A witness is told no progress until it has echoed the claim, or the new process would overwrite the evidence against it.

## Forgotten pledges

A disk can have every write and an older pledge. A pledge that it has forgotten may have been committed, or abandoned at a minority, and the node cannot tell which.
It does what Paxos does, with the incarnation as the ballot: it finishes the highest one that a majority shows, with the same witnesses. Not knowing its area,
it then replaces it with one that allows anything, and narrows after a scan. A pledge commits only at majorities of both the old and the new witnesses, so the new ones hold the evidence too.

An empty disk starts from the witnesses that the roster's hash gives, and follows the chain from them. If they are long gone, it polls the other members; any signed header moves it on.

## Who may vote

After a mass restart every witness is recovering, so they must reply before they are checked. One whose mark shows that its state is old says so, and does not count toward the majority.
That alone would deadlock an alliance of two with one wiped disk, so an answer from every witness is enough too: there is nobody else to ask.

With a majority in, a node waits up to 0.5 s more for witnesses whose link is not down. Reports are not acknowledged before a write is, so one witness may be alone in knowing. A later echo still stops the node.

## When the witnesses are gone

"An answer from every witness is enough" counted only those still in the roster. With none left it was true at once. No seed showed this, as the model
excuses a loss once any member is removed. We wrote stories from reasoning, and each of these left out an acknowledged record:

| story | what happened |
| --- | --- |
| `removed-witnesses-hold-the-pledge` | The one witness that remained had missed the pledge. The removed ones vouched for it to a planner that lagged. |
| `removed-witnesses-were-replaced` | A wiped machine knew only its first witnesses, all removed. It asked nobody, while five live ones vouched for its pledge. |
| `disk-founder-among-others` | The same for a founder, whose first pledge has no witnesses. |
| `disk-anything-not-yet-pledged` | The mark allowed unchecked writes once the setting was `anything`, before the pledge was. An old data folder then forgot the area. |

The mark now waits for the pledge. For the other three:

| option | verdict |
| --- | --- |
| Wait until older rosters are superseded | Cures only the first. |
| Be strict only if the mark shows a loss | A rolled-back machine shows none. |
| Ask a majority of the roster | Only three members need hold a pledge, so that can miss them all. |
| **Ask every member, and have each show the current roster** | Whoever holds a later pledge is heard, and no planner still counts removed witnesses. |

The price: a sound node that was down while most of its witnesses were removed needs every member to answer once, or a steward's reset.
In a large alliance that will usually be the reset.

## Three rollbacks that we had called inherent

The first release listed three whole-folder rollbacks that could give a wrong answer. Our argument was that the folder, and all that the node hears, are those of a
sound restart, so to refuse the one is to refuse the other. That is true, and we drew the wrong conclusion. The old folder cannot be changed, but **what the
alliance does later can**: it must not come to rely on anything that an old folder could contradict. That closed one case, and all but a corner of another.

### Back to old witnesses

The quorum chosen here was [replaced](#removed-members-as-a-quorum).

The folder names witnesses that were since removed or reset. Three of them run on unaware, and pass it.

| option | verdict |
| --- | --- |
| Tell removed witnesses | Done, but a partition defeats it. |
| Count fresh manifests, as a planner does | Recovering nodes sign none, so a mass restart deadlocks. A beat may also be 30 s older than the start. |
| Ask half of the roster at each start | Sound. But a cold start of 1,000 nodes would wait for most of its 500,000 links, and nobody could restart on the small side of a partition. Not built. |
| **Unequal quorums: a start asks Q members, and a reset waits until fewer than Q lack it** | The two always meet, and the rare event pays. |

Q is half of the roster, but at most 8 + N/25: 48 of 1,000. It must exceed the five dead witnesses that are the reason for a reset, plus the 2% that are down anyway.
Up to 16 members it is the majority rule that we had, and up to six a start needs nobody but its witnesses. The poll costs no save, and prefers links that are up.
The price: a reset in a large alliance waits while 5% of the members are down.

`released` had an exemption for pledges of anything, since they rule nothing out. It had to go: the old witnesses of such a pledge can still pass an old folder.

The corner: a steward must be able to remove the dead, so "all who remain have it" also counts. If Q removed members run on, none is ever told, and the old folder
reaches only them, it passes. A step is signed only after a majority has stored the last, so that takes an alliance of two, or Q such members in one of more than 16.

### Back to `anything`

A crew's folder takes writes when it starts at sea. If the archive later narrows its pledge, a copy of that folder writes outside it. Of writing at sea, narrowing and right answers, any two can be had.

| option | verdict |
| --- | --- |
| No writes before the check | Simplest, but a crew that restarts its laptop cannot work, which is what the setting is for. |
| The right to write unchecked expires, and narrowing waits that long | A wrong clock would then cost an answer. |
| Notice a copy by its inode | Blind to a snapshot of the machine. |
| **Never narrow under that key** | The node is needed by every search while it is down, as it was before the setting changed. A new key takes a minute and keeps the data. |

"For good" has to survive a wiped machine, so the witnesses hold it, as one bit of the header's digest, and the mark allows unchecked writes only after a majority has
echoed that bit. We first meant to put it in a high bit of the pledge's number. But a number that jumps, left at one witness and abandoned, outranks the
pledges committed after it. The bit is lost only if a machine goes back to before the setting, its witnesses are reset, and it then goes forward again.

### Back to alone

This one is inherent. A lone node must be ready at once, and its folder cannot know of members admitted after the copy was made; while no message reaches it, the two
runs are the same run. Only forbidding a lone node to admit anyone would close it.

It used to last until a steward stepped in, because the founder refused every member as a stranger. Now an acceptor that has no link for a dialler compares roster
numbers with it, and the one that is ahead sends the steps. They carry the steward's signature, so it does not matter who brings them. A node that was alone then checks its disk
afresh. With seven real processes on a shared machine, the founder was stopped before its first `/readyz` of 200 in six restarts of six; that is a race, and not a guarantee.
The same exchange tells a removed node, which is shown the chain up to its removal and no further.

### One poll in place of three mechanisms

Asking others for a lost chain of witnesses, asking everyone once most witnesses are gone, and waiting for a roster to be stored were three pieces of code. The last read
manifests, which is what deadlocked seed 339608. All are now one poll, whose echo gives a member's roster number and whatever stamps it holds.

## The same three, again

The corners above were stated as limits, and a limit is no fix. Each now has a story that gave a wrong answer first.

### Removed members as a quorum

Twelve of 30 members were cut off and removed, and passed an old folder (`disk-back-to-a-removed-site`). Nobody can tell a removed member that is dead
from one that is cut off, so a steward cannot be made to wait for them. The only count that removals cannot fill is half, since each step needs a majority of the roster before it.

| option | verdict |
| --- | --- |
| Never excuse a removed member from storing a roster | After 48 departures in the life of an alliance of 1,000, no reset could ever take effect. |
| Half of the members at each start | Sound. But 1,000 nodes would need some 375,000 links, about 750 CPU seconds, before nearly any is ready. |
| Sign after the small quorum, and answer once half of the beats are in | An old disk would vouch for its manifest meanwhile. |
| **Half, or 56 of a sample of 64** | As sound, but for a chance below 3 in 10¹⁰ when just over half have moved on. A hash of the pair picks the sample, so most links serve both ends. |

We built the second too, and started 180 nodes on one shared core: 88 and 106 s, against 90 and 146 s for the old quorum. The noise hid any difference, so the choice rests
on the count of links. On three shared cores, alternately, 180 nodes started in 15.3 and 17.6 s with the sample, against 11.8 and 12.4 s at 87f09f0, whose quorum there was 15.
One killed node was back in 1.3 and 1.4 s, against 1.0 and 1.6. It has not been timed on 1,000 real processes, where the quorum was 48. With more than 8 of a sample down, a start falls back on half, as its links come up.
The price: above 16 members, a node on the smaller side of a partition can no longer start. In return a reset needs a majority, and no longer 95%.

### `anything`, forgotten

The bit was lost with the folder and its witnesses. Writing the story showed that removing them does as well as a reset, which the model had not excused and no seed had found
(`disk-anything-forgotten`, `disk-anything-witnesses-removed`). A node that ends its first check without those witnesses cannot know whether it ever had the setting, so it now assumes that it had.
One that was running knows, and narrows as before. The price falls on a sound node that was down meanwhile: it needs a new key to narrow again.
Keeping the bit at half of the members would spare it, but would have to be handed on as they come and go.

### Alone, or one of two

Take a folder from when its node was alone. In one run nobody ever joined; in another six did, the folder came back, and their dials are lost. The node reads the same bytes and hears
the same silence in both, and must serve in the first. So it serves in the second. With one partner that was removed unheard, the two runs are again the same. No protocol closes this.

But it took only one fault, since the node was ready before the first dial came. It now waits 2 s (`disk-back-to-alone`), so a wrong answer takes a rollback and a partition too.
A member redials within 1 s, or 30 ms times the members if that is more, and then there are that many of them. The wait cannot be kept for restarts: a wiped machine that is set up again
looks like a first start. It is skipped for a loopback address, which keeps trials and tests quick, and leaves the race to alliances on one machine.

## A lone founder, rolled back

Seed 266128 gave the case above its worst form. A founder of an alliance of one was wiped, set up again with its key and charter, and cut off. It acknowledged a write,
and the two later members ruled it out by the pledge that its earlier life had made.

Take two runs. In the first, the founder starts for the first time and nobody has joined. In the second, others have, its machine has gone back to that moment, and their
messages are lost. It reads the same bytes and hears nothing in both, so it acknowledges in both or in neither. The others in turn cannot tell the second run from a third, in which the founder is simply off.
So one of three things must go: a lone node that writes, ruling out a silent founder that was once alone, or right answers after that rollback together with a partition.

| option | verdict |
| --- | --- |
| A lone node needs `vouch` at each start | No unattended restart for anyone who has yet to find a partner. And the operator who restores the folder vouches out of habit. |
| A founder that was alone pledges `anything` for good | It spoils every search while it is down, for ever. Its own `complete` answers stay wrong, and the write is still lost when it rejoins, so this cures one symptom of three. |
| It needs a new key, or a new charter, before others join | The old disk acknowledges exactly as before, under the archive's name. Only our definition of a member would have changed. |
| Notice the restore by the folder's inode or the machine's boot | A wiped machine and a snapshot look like a first start and a reboot. |
| **State the bound** | It takes an alliance that was once of one member, a folder from that time with no later `roster.pem`, and a cut from every member. |

We later took the second option after all, and dropped the exemption below; see [the bug](bugs/founder-once-alone.md).

The judge's exemption was that case alone. A write is *secluded* if its machine was restored to a roster of one that the steward had already left, and no member has yet changed that process's status or pledge.
Members that do not ask the node may overlook such a write until the node next answers among others. An earlier exemption, which was taken back, excused every value of the record's id, after any rollback, until a lease after that.

## Newcomers

"More than half of the previous roster" is not enough when rosters are signed in a row. If ten join three, the tenth has its majority among the other nine.
So every earlier roster must be superseded: more than half of its members store a later one, or all of them that remain do. The second clause lets a steward unblock the living by removing the dead.
A member that publishes a pledge has done this for the rosters before its own admission, so the count starts there.

The first version counted one majority, among admitted members that remain. It trusted the steward not to remove members that run on and cannot hear of it.
But a removed member that is cut off never hears of it, and three seeds showed such members confirming an old roster. The same holds for
removed witnesses, so a node that has lost most of them that way waits for the same condition before it leaves its pledge.
The price: once half of a roster is removed, one member that never stored a later one blocks newcomers until it returns or is removed too.

### A 404 for a newcomer's record

A member that missed an admission still confirms its roster by beats, for up to a lease. A search owns up to that in `as_of`, but a 404 cannot.

| option | verdict |
| --- | --- |
| Ask half of the members before each such 404 | 500 asks for a typing error. Sharing and pacing the rounds would turn a stream of them into 503s. |
| Always 503 for an unknown name | A typing error would be retried for ever. |
| **The newcomer waits until every member has the roster, or for 30 s after the majority** | Gets cost nothing, and a sure planner has no hidden member. While any member is down, a newcomer's first write waits 30 s. |

The model now holds a sure planner to every write of a member that it does not know, up to the start of the search. Before the fix, 3 of 600 seeds failed that.

## What we had wrong

The [simulation](simulation.md) found four mistakes here: a roster lost with the data folder, two deadlocks between resets and admissions, and unchecked writes on a wiped machine.
Reading the accept-loss command found a fifth. Giving up a damaged segment loses old records while the sequence stays, so their tokens still counted as held. Such a loss now empties the lineage.
