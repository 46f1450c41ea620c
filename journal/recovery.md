# Recovery: knowing that a disk is current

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

An empty disk starts from the witnesses that the roster's hash gives, and follows the chain from them. If they are long gone, it asks eight other members a second; any signed header moves it on.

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
In a large alliance that will usually be the reset. Each member that is asked saves one small record.

Three cases cannot be closed, and the stories `unseen-*` show them. In each the folder, and all that the node hears, are those of a sound restart: of a crew at sea,
of a lone node, or on the small side of a partition. To refuse the one is to refuse the other. Never narrowing a pledge that was once set to `anything` would
close the first, but that node would then spoil every search whenever it is down, for good.

## Newcomers

"More than half of the previous roster" is not enough when rosters are signed in a row. If ten join three, the tenth has its majority among the other nine.
So every earlier roster must be superseded: more than half of its members store a later one, or all of them that remain do. The second clause lets a steward unblock the living by removing the dead.
A member that publishes a pledge has done this for the rosters before its own admission, so the count starts there.

The first version counted one majority, among admitted members that remain. It trusted the steward not to remove members that run on and cannot hear of it.
But a removed member never hears of it, since its links are refused, and three seeds showed such members confirming an old roster. The same holds for
removed witnesses, so a node that has lost most of them that way waits for the same condition before it leaves its pledge.
The price: once half of a roster is removed, one member that never stored a later one blocks newcomers until it returns or is removed too.

## What we had wrong

The [simulation](simulation.md) found four mistakes here: a roster lost with the data folder, two deadlocks between resets and admissions, and unchecked writes on a wiped machine.
Reading the accept-loss command found a fifth. Giving up a damaged segment loses old records while the sequence stays, so their tokens still counted as held. Such a loss now empties the lineage.
