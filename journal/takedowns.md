# Takedowns, the scrub and a full disk

**Status: current.**

## Where a deleted record stayed

In the log until a flush replaced it, which a quiet archive never does. In its segment, until a third of the *records* there were gone, so deleting 200
records of 1 MB freed nothing. In files set aside as damaged. And in the phrase book, which has the sample's recurring words and up to 64 whole bodies.
A new segment borrows the book of the largest, so the bytes spread to segments that never held the record, and no merge removed them.

| option | why not |
| --- | --- |
| Rewrite only the segments with deletions | It leaves the books |
| Train books only on what many records share | A takedown is often of many records that share a name. And whole bodies are what makes machine-made records small |
| Note which records a book was trained on | It samples 16,384, so any archive that takes replacements soon has no clean book |
| Blank the entries that a segment's rows do not use | Books would then differ, and a merge could not copy bodies as they are |
| A deadline, by rewriting everything every month | A day of a core at the largest node, for something that most archives never need |
| **A command that rewrites everything** | Chosen |

`tidewater purge` starts a new *era*. Maintain then replaces each log, and passes each segment of an earlier era through `index.Mend`, which already read nothing
but live records. Only a segment of the new era may lend its book. A merge that was under way yields a segment of the old era, which is rewritten in turn.
A bulk batch could have arrived after the end with an old book, so the era waits for those in flight. We guessed 10 s for each million records, from a rebuild of old segments.
One purge of 4 million `field` records took 27 s of CPU for each, at a load of 160. Every summary then has a new name, so the next start read all their keys: 2.2 s in place of 0.5.

The request is an empty file that the store renames from `purge` to `purging` to `purged`. That needs no route and no token, works on a mirror, and survives a restart.
An entry in the log would have reached the mirror by itself, but the node could not have said when the mirror had finished.
Eras are not stored, so a restart begins the purge again. For a stopped node the command [does the work itself](bugs/purge-of-old-or-stopped-node.md).

The tests search every file for the records' ids, words, tags and bodies, after crashes and beside writers. One shows the book keeping them without a purge.

Apart from purges, the store now weighs new deletions by their rows' lengths, and rewrites a segment when they come to a third of its bytes.

## The scrub

Through the mapping, a scrub would check the page cache and not the disk, and would push out what searches use. It reads with `O_DIRECT`.
It keeps no position: each MiB is due at a fixed fraction of the period, by the wall clock, so a node that restarts every day does not check its first
segment for ever. The period is 25 hours so that a node which is off every night does not always miss the same part.

The catalogue, the log and the lists of deletions are read only at a start, where damage to one and [its spare](bugs/bad-page-in-log-or-catalogue.md) stops the node.
While the node runs, memory has all that they say. So the scrub checks them too, through the cache, and writes a bad one again.

`backup` verified every segment and then copied it. Where the store is larger than memory, that read it twice, and the second reading was not checked.
It now copies the pieces that the scrub's code has just checked.

## A full disk

A delete needs a sector of the log, and a start must save the node's new incarnation. `data/reserve` holds space back, and a wrapper of the filesystem
shortens it by 32 KiB at a time when one of those files meets `ENOSPC`. Segments, caches and [frames with records](bugs/reserve-used-up.md) never draw on it. New records are refused until it is whole again,
and the store's files must leave the last 256 KiB to a start.

On a tmpfs that another process kept full, three nodes took 200 deletes, were killed, started, answered completely and took another delete. Two things failed first:

- A delete waited for the flush that the disk could not take. Letting it ignore the error still built that segment for every delete: 84 s for a test that now takes 0.6.
- The first version backed only the files that a backup copies. The witnesses shared the disk and could not store the addendum, so every delete got a 503.

A mirror must apply new records and deletes in their order, so beside that reserve it [holds room for the records on their way](bugs/full-mirror-holds-deletes.md).
