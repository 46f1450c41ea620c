# One archive on many machines

**Status: current.** [The manual](../docs/shelves.md) says how to use it. [shelves-at-size](shelves-at-size.md) has what 3 billion records then needed, and later figures.

The aim is 3 billion records on 64 shelves, at 2,000 asks a second through one head, with every promise as it is.

## The choice

| Option | Why, or why not |
| --- | --- |
| Split the archive into members | A replace or a delete would span members, and coverage would count the pieces |
| Shards by id, each with its own log | Every search asks every shard, a bulk is no longer atomic, and each shard needs a mirror and witnesses |
| **One log, and immutable segments elsewhere** | A shelf has no state that can be stale. A request names a file by its hash and its deletions by their count and sum, so an old disk can only refuse |

The price is that all writes and all asks pass through the head.

## Where it departs from [the design](segment-format.md#the-log)

| Designed | Built | Why |
| --- | --- | --- |
| Five kinds of entry | One, with steps | They all change one table, and one function checks each before it is appended |
| A hand-over picks records by the sequence that wrote each | Two entries: a fence that merges do not cross, and the swap | It needs no section that can be lost, and no horizon |
| A file of deletions and an outline for each segment | One `N.shelved` | The head must be able to send any version, so it keeps four bytes for each deletion anyway. Above 16 million it has segments rewritten |
| The mirror reports which segments it still reads | A file stays for 15 s after its last read | That covers backups too, and needs no message |
| A file goes by an entry that names it | By a stamp that any later job changes (`shelver/forget.go`) | Content gives the name, so a later job can make the very file that an earlier drop is on its way to |

An operator's [request](bugs/a-request-to-lose-or-purge-outlived-a-restore.md) is a file in the store, tied to a position of its log. A head that [may have gone back](bugs/a-head-with-the-wrong-disk-destroyed-segments.md) logs that no file goes for a day.

The shelver is blocking code over a small `Host`, and the simulation runs it as coroutines. As steps, each job would have been several times as long.

## Wrong guesses

- **Every entry about shelves can wait for an idle log.** Steady writes never leave one. Only the steps that move records wait now, and writes give way to those.
- **A write can seek its ids once.** A hand-over may come between that and its turn. It then asks again, with the turn, about the new segments alone.
- **A goroutine for each ask is free.** Growing their stacks was 6% of the head. They are reused.
- **A purge ends when the files are gone.** The simulation found one held up for good by the draft of an upload that had been given up.
- **Settings can simply be logged by whoever leads.** A take-over then brought back the addresses in an older file. They now have editions.
- **Some machine always leads.** A mirror takes over only for a write, so with none it replaced no lost shelf. That is now a reason too.

## Figures

One node with 4 million `field` records, all on shelves. It got 500 searches and 125 written records a second, of which 70% of the searches became asks.
The node, all shelves and the driver shared three cores of a busy machine, and each row is one run of 9 s.

| Shelves | Calls an ask | Head's CPU a search | Mean shelf's | Busiest shelf's | p50, p99 |
| --- | --- | --- | --- | --- | --- |
| 4 | 2.7 | 0.72 ms | 102 µs | 133 µs | 1.6, 5 ms |
| 16 | 7.1 | 0.89 ms | 51 µs | 97 µs | 2.0, 10 ms |
| 64 | 18.5 | 1.08 ms | 26 µs | 43 µs | 2.5, 19 ms |

- The head's figure includes HTTP and planning. So 2,000 asks a second should take about three of its cores.
- The mean shelf's work falls 1.4 times for each doubling, and the busiest one's 1.3 times, where 1.7 is wanted. With so few records the fixed cost of a call weighs far more than it will, so this does not settle it.
- Among 64, a page by area or subject makes 5 or 6 calls. One by a rare word with no area makes 64, since Bounds say nothing of words. Such searches make most of the calls.
- Among 64, with 500 searches and 500 written records a second, one shelf was destroyed and another paused for 6 s. All 15,198 searches were complete, with a p99 of 25 ms. Every segment had two copies again after 11 s.
- The loads took 25 to 55 s. The archive was ruled out for absent words 20 s later with 4 shelves, and over a minute later with 16.
- Ten nodes with no shelves took 3.96 to 4.00 ms of CPU a search before the node was wired to shelves, and 4.01 to 4.08 after, in three runs each on a busy machine. The cause of that 2% was not found.

To repeat it: `tidewater cluster up --dir net --nodes 1 --shelves 64`, `tidebench load --dir net --records 4000000`, and `tidebench run --dir net --rate 500 --writes 0.25`. The calls are `shelf_calls_total`, and the CPU is from `/proc`.

## Not done

- `import --bulk` goes through the head. Only `tidebench load` builds on the shelves, since nothing compares a load's ids.
- A shelf that sheds requests does not raise the head's price.
