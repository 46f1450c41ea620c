# The manifest: what every node holds of every other

**Status: current in part.** Widening first, and the test of safety, stand. [summary](summary.md) replaced the quadtree, [tiers](tiers.md) the layers, and [heads](heads.md) the deltas.

A planner must rule out nearly all of 1,000 archives in a fraction of a millisecond, from a few kilobytes of each, and
never rule out one that holds a match. One box and one Bloom filter cannot: they ask 12 times the nodes that match.
This file covers cells, versions, rebuilding and the test of safety. [filter-keys.md](filter-keys.md) covers words.

## Figures

    git checkout a09e045
    go run ./experiments/elimination -seed 77 -records 100000000

That runs the real publishers and the real planner in one process, with no store and no network: 1,000 archives,
then ten virtual minutes of 10,000 records a second. The oracle gives the holders, and the run stops
if one is ruled out. Tuning used seed 1. [slices.md](slices.md) has later figures. Those below are from its first form, which judged without a planner,
with 1,000 bay queries and 100 of each other kind. "Plain" is fe239ad, the
manifest of the `baseline` tag; "full" is 2b5369c. Since then the room for prefixes and ids has shrunk for archives of more than about
1.5 million records, and this run was not repeated.

| mean nodes | hold a match | plain | full, by itself | full, after proofs |
| --- | --- | --- | --- | --- |
| words, bay, since | 2.5 | 251.5 | 15.7 | 14.8 |
| the same without the words | 14.9 | 271.1 | 15.8 | 15.8 |
| area with time or tags | 8.4 | 229.2 | 11.6 | 11.6 |
| rare word | 2.3 | 213.6 | 968.1 | 3.0 |
| absent word | 0 | 206.2 | 968.0 | 0.8 |
| rare phrase | 1.2 | 182.8 | 968.2 | 11.8 |
| prefix | 63.7 | 1,000 | 969.8 | 75.6 |
| common word in a sea | 213.7 | 411.1 | 233.7 | 233.7 |
| common word | 1,000 | 1,000 | 1,000 | 1,000 |
| phrase of common words | 198.0 | 858.4 | 995.2 | 847.2 |
| one to three ids | 17.0 | 1,000 | 968.5 | 29.1 |
| **standard mix**, probing above 64 survivors | 24.5 | 295.2 (12.1x) | | 35.9 (1.47x) |

The second row shows that the cells are nearly exact: 15.8 against 14.9. What is left in the first row is archives that
have records in the bay and the word somewhere else.

| | plain | full |
| --- | --- | --- |
| bytes of a manifest: mean, median, most | 35,217, 34,967, 39,241 | 7,936, 5,105, 43,379 |
| versions a second, and the median's bytes with its head | 68, 320 | 69, 555 |
| heads and deltas to every node, before gossip's own overhead | 38.7 KB/s | 53.1 KB/s |
| layers at a keeper, and their refetching | none | 11.7 MB, 4.0 KB/s |

Times come from a shared 32-core AMD EPYC machine at load averages of 100 to 200, so they are rough.

| | measured | aim |
| --- | --- | --- |
| planning a bay query, caches flushed, 10 million records | 130 µs (16 warm); a sea 307 | 200 |
| the same at 100 million, with the manifests strewn over a heap of gigabytes | 294 µs | 200 |
| `Widen`, a record (`BenchmarkWiden`; 2.8 to 4.3 in the experiment) | 3.0 µs | well under 3 |
| checking and applying a version (`BenchmarkApplyUpdate`) | 39 µs, 1.9 KB allocated | |

Planning is cache misses and little else. The experiment now copies the manifests together before it times them, as
they lie in a real node, which gave the first row. [planner.md](planner.md#the-local-pass) has what was done about the second.

## Cells

A cell is a box and a time range in 16 bytes. The quadtree only decides which records share one; the box is then drawn
tight around them. A footprint goes to the level of its own size, so an ocean is one cell and a long track is a string of
small ones. Past 2,048 cells, neighbours in Z order merge, the least wasteful first.

- **Wrong guess: waste is area.** A bay inside an ocean-sized cell wastes no area, so it merged for nothing, and the
  ocean took the bay's dates. A unit test found it; the corpus has too few oceans to show it. Waste is now area times time.
- **Wrong guess: a 512-bit outline is enough of a first pass.** Every worldwide archive passes it, and then costs a walk
  through its cells. The first pass now also has 1.4° spots.
- Writes append padded cells to a log, 0.09° around and 25 to 50 days ahead, so a delta is the log's end. A year of hourly
  records in one place makes at most eight versions.

## Versions

Every part of a manifest either changes rarely or only grows at its end. So there is one kind of delta, the last bytes of
each part, and it serves for the next version, for repair from any older one, and for a first copy. The head says how many
bytes of each part are new, so any holder can make the update again. Successive versions share one array for a part.

Checking a head took 73 µs with `crypto/ed25519` and 39 with curve25519-voi, both with the delta. Every member pays it for
every version, which is why a second Ed25519 is worth having.

A version signed between `Widen` and `Apply` said "0 records" for a minute, which a user saw. The count now gets a
version of its own once it is a sixteenth out.

## Rebuilding without losing a write

The obvious way is to copy the old summary's recent additions into the new one. It is wrong: a word that the old layers
passed by chance was never listed, and the new layers will not pass it. So a draft takes nothing from the live list. It
is built from a snapshot and installed; from then on `Widen` feeds both; writes that were already in flight are waited for and then
read back from the store. The same chance works the other way, so the swap also stops the beats of the signed version,
though that version is the wider one.

A new layer is named one version before its first use. Keepers fetch it meanwhile, and a fold leaves no gap.

A bulk load overflows the 8,192 listed keys at once. The summary then says "any word", `Widen` stops looking at words, and one
fold follows when the load pauses. That costs asks for a few seconds, and neither heap nor repeated rebuilds.

## The checkpoint is only a hint

A sequence number does not identify a store: one that was rolled back and written again reaches the same number with other
records. Trusting a checkpoint would need a history that survives every way of copying a folder. Instead the saved layers
are taken to cover nothing, and a start checks every term against them and lists what they lack. Their roots stay the same,
so keepers fetch nothing. The price is a scan. An archive of over 2 million records publishes at once, but as "may match
anything" until the scan ends: 3.7 s for the words and ids of 50 million records from memory, plus the store's own time
to yield them and the footprints, which was not measured. At 3 billion records that would be minutes.

## A layer can change after it was checked

Layers were at first checked against their root once, when mapped. A file cut short later ended the process, and a flipped bit
was believed in either direction: a cleared one hid a word from a planner, and a set one let the owner skip listing a new word
that its keepers' sound copies lacked. So "has" and "lacks" are now two questions, and a damaged page answers no to both.

Checking a page up its Merkle tree needs no memory, but takes a dozen SHA-256 sums a look-up. Checking on first touch, as the index
does, misses damage after that touch, and a small layer is all touched within seconds. We keep 4 bytes of checksum on the heap for each
64 mapped (1 MiB for the default 16 MiB of kept layers), and check at every look-up. On a busy shared machine a look-up went from 17 to 47 ns
in a cached layer, and from about 110 to 280 ns in one of 16 MB (`BenchmarkLacks`). `BenchmarkWiden` went from 4.8 to 6.7 µs a record, one run each.
Only the page that answers is checked, so a changed digest of the tree shows when the layer is next copied; until then its proofs fail, which costs asks.

## The test of safety

`TestNoMatchIsEliminated` runs seeded histories: writes split at `Widen` and `Apply`, refused writes, bulk loads, mass
deletes, writes in the middle of scans, restarts, rollbacks beside the old checkpoint, a lagging copy and a lagging keeper.
After every step it tries queries that a live record only just matches, through the owner, whole layers and proofs.
Other tests assert what must be ruled out.

`experiments/planted/manifest.py` plants 34 faults, one at a time, by an overlay. They cover negation, OR, a pattern as a
literal, unknown as empty, rebuild races, builder caches, zero-width ranges, rounding, old dates, overflow, nulls, the
antimeridian, edges outside their cover, mixed versions and beats after a widening.

The first run missed three: too many keywords, a word that passes by chance and skips its prefixes, and the second half of a
box over the antimeridian. Random words almost never pass a filter by chance, so the test now searches for such words and
writes them. The second run caught those three and missed the beats after a swap, which had been caught by luck. With a step aimed at
that, it fails 6 of 32 seeds; in the second run each of the other 28 failed 12 or more.
Five came later, for a stale atlas or sketch and for the wrong slice. Each fails 5 or 6 of 6 seeds.
