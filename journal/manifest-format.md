# The next format of manifests, tiers and proofs

**Status: current.**

A specification, with the measurements that chose it. **It is built:** [heads](heads.md), [tiers](tiers.md) and [hidden](hidden.md) say where the product departs from this page. The prototype, `experiments/format`, is in the history.
"Today" is fa3f9b2a, whose formats are those of 0.3.0. *Est.* marks what was worked out and not run.

## The problem

| | Today | Target |
| --- | --- | --- |
| Every member takes in every version | 62 to 74 a second, of 1.5 KB and 35 to 80 µs each: 150 to 170 KB/s with layers | 50 KB/s, and 10 when idle |
| Proofs are the largest traffic | 250 KB a search, and 17 KB of claims | Half |
| Bounds loosen as archives grow | 107 contenders at 60 billion records, 76 of them for a subject in a bay | About 50 |
| Folds and starts read whole archives | 20 minutes and 5 GB of heap at 3 billion (est.) | Bounded |

## In short

1. **One Merkle tree for all of an owner's tiers.** A newer tier's page is hashed with the node of the older tier under it. So a proof has one path, and each further tier costs only its page.
2. **Small pages, binary paths, and salted digests of 12 bytes.** Layers travel without digests, which keepers compute anyway.
3. **A word's entry lists the squares where it was used, with the newest time in each.** That replaces keys by place, their depth, and the unkeyed cells. The empty word does the same for searches with no words.
4. **A tier has whole records, and each span has a few bits of its record's hash.** So the words of a search must meet in one tier, at one time, with one badge.
5. **A head travels inside its own RSA signature:** 256 bytes in all, and 10 µs to check.
6. **The owner merges its own sorted runs,** and a tier covers a range of writes. Segments store no keys.

| 1,000 archives, 10,000 records a second | Today | This format | Target | |
| --- | --: | --: | --: | --- |
| Proofs of the same claims, KB a search | 239 | **74** | 120 | Measured at 100 million records |
| Claims, KB a search | 15.5 | **0.5** | | Measured |
| Proving and checking a claim, µs | 8.3 and 3.9 | 5.1 and 3.5 | | Measured on a busy machine, and **no sure gain** |
| Contenders | 19.0 | **14.8** | | Measured |
| Contenders at 60 billion | 107 | **46 to 49** | 50 | A model, with real records |
| Layers that a keeper receives, KB/s | 36 | **22** | | Measured, with 128 groups for 64 |
| All that a member receives, KB/s | 150 to 170 | **48** | 50 | [A sum](#what-a-member-receives), with little to spare |
| What an idle member sends, KB/s | 14 to 20 | about 10 | 10 | Est., and **it may miss** |
| Checking a head, µs | 34 to 38 | **7 to 10** | | Measured with cold caches |
| Kept by a member, MB; at 60 billion | 31; 1,070 | 33; 1,600 to 3,100 | 2,147 | Measured; est., and [**it may miss**](#what-a-keeper-holds) |

## Terms

| | |
| --- | --- |
| key | 62 bits of a hash of a word, a tag, a prefix or an id, and 2 for which it is. Tags count as words |
| square | Of the map: a quarter of a degree at level 0, and 2°, 16° and 128° at levels 1 to 3. A **tile** is 8 by 8 squares |
| visit | A square, the time of the newest record there with some word, and the start of the oldest. A record's time is the later of its sort time and its end |
| uses | A word's [spans and neighbours](spans.md). Each span but the last of 32 has a **badge**, from a hash of its record's id |
| entry | A key with its uses and visits. A **run** is exact entries in order of key, which only their owner has |
| tier | The entries of one range of writes, as 2^depth pages. Its **shape** says how to read them |
| stack | An owner's tiers, the oldest at the bottom |
| layer | One slice of a tier: the pages whose keys start with the same 5 bits |
| cap | The 8 nodes at depth 3 of the stack's tree |
| mark | A time, as an age before the tier's epoch |

Numbers are varints unless a size is given. In a page they are bits, from the lowest of each byte, and counts and marks are exponential Golomb codes.

## Tiers

### The tree

```
                 cap: 8 digests, in the head
                 /  \
  tier 2:    page    page          digest = H(page | digests of its lists | the node of tier 1 at this place)
             /  \
  tier 1:  page  page              the same, with the node of tier 0
           / \   / \
          .   . .   .
  tier 0: page ... page            the same, with no node

  H(x)  = the first 12 bytes of SHA-256(salt xor (2^depth + index) (8) | kind (1) | x)
  fork  = H(left | right), with the salt of the tier that the two nodes are of
```

A key's page is the first `depth` bits of the key. No tier is deeper than the one below, or shallower than a slice. Adding a tier hashes only its own pages, so it costs what a tree of its own would.
A tier is good only on the tiers that it was built on: **replacing one rebuilds all above it.**

```
shape = salt (8) | through | epoch | length | bits:
        depth 5 | grain 5 | precision of spans 4 | of visits 4 | bits of a badge 3 | has neighbours 1 | visits say since when 1
        five Golomb orders, 4 each | tiles 5 | each tile 18
```

The salt is random, and names the tier. `through` is the last write that it and those below cover. A reader ignores bits after the last that it knows.
A mark counts ages in steps of 2^grain seconds, and then has 2^precision steps to each doubling. After the epoch a step is 2^16 s, since misdated records fill the first pages of busy bays and must be told apart.

### Pages and lists

```
page    = lists outside | words | prefixes | ids | a fingerprint for each key | a value for each word
          a fingerprint has 12, 8 or 11 bits, by its kind, and log2 of its kind's count more
value   = uses | visits
uses    = 0 and its bits,  or  1: they are outside
visits  = 0: the word may be anywhere, at the times of its uses,  or  1 | list for level 0 | 0, or 1 and a list for the other levels
list    = 0 and its bits,  or  1: it is outside | the mark of its latest visit

bits of uses    = neighbours, if the tier has them | runs of marks | for each, the latest first: gap | badge | length
bits of visits  = count | for each, in Z order: its tile, if that is new | its square in the tile 6 | mark | since
```

`tier/value.go` has each code. A list of over 16 bytes is outside its page. Visits there are cut into blocks of about 64 bytes, under a small tree whose forks hold a pivot square and the latest mark on each side.

```
layer, as sent = for each page: length | page | for each of its lists: blocks | for each: pivot | latest mark | length | bits
```

A box of a footprint is listed at the lowest level at which it touches at most 9 squares. So tracks, scenes and oceans need no other path.

### The owner's choices

None of these is part of the format. Each was [measured by itself](#each-choice-by-itself).

| | |
| --- | --- |
| Pages | 32 bytes in the bottom tier, and 20 above it |
| Merging | Each version adds a tier. It takes in every tier down to the lowest whose records are no more than those above it |
| The largest tier | 1 GiB as sent, or 200 to 400 million records (est.). Tiers of that size are never merged. A stack has at most 24, so a larger archive raises that size |
| Which words list visits | Those in at least min(n/4096, √n/16) of the tier's n records |
| Neighbours | In tiers of 512 records or more |
| Precision | 8 for spans. For visits 3, or 1 in tiers that are kept on the heap |
| Badges; since when | 2 bits, or 4 from a million records; only in tiers on disk |
| Prefixes and ids | Left out if a tier below passes them. The run keeps them all |
| Words | Never left out: see rule 2 under [Safety](#safety) |
| The empty word | Every record has it. Its key is one for each slice, so that any keeper can prove it, and it lists visits in every tier |

### Runs, folds and starts

A write's entries wait on the heap, and become a run when their version is signed. Runs of over 4,096 records are files, and a fold is a merge of runs, one slice at a time.
It holds one layer, at most 32 MiB, and reads no segment. Versions go on meanwhile, on top of the old tiers. A large tier is announced in `next`, and is adopted once keepers have had time in proportion to its size.
The tiers that came on top are then rebuilt as one.

The checkpoint lists the runs and tiers on disk, each with `through` and the random name of the start that wrote that sequence. A start asks the store whether its history has that position,
and then reads only the records of later sequences. Merges and cuts of segments no longer concern the publisher, and `recognise` goes.

Only three things take entries from segments, by postings and one segment at a time: a bulk load, a lost run, and narrowing or a purge. The last two rebuild only the tiers whose range of writes is concerned, and those above.
A segment needs no keys. It needs its outline, its least and greatest sequence, and each doc's times, boxes, sequence and visibility.

A version never lists newest keys or open cells, unless its owner has fallen behind: above about 2,000 records a second, or in a bulk load. An addendum lists both, as today.
A tier costs its owner's uplink about 290 bytes a record, merges included.

## Probes and proofs

```
probe  = key (8) | flags (1) | area, if wanted | floor, if any | end date, if any | for each claim: owner, less the one before | stack (1)
flags  = wants uses 1 | wants an area 2 | has a floor 4 | has an end date 8 | of the members' stack 16
area   = runs, at most 48 | for each: its first square and its end, in Z order, each less the number before

reply  = datagrams. Each is: the request's id | whether it is the last | for each claim: owner, less the one before in this datagram | state (1) | proof
state  = 0 proved | 1 proved, from layers that no head has confirmed yet | 2 not held | 3 longer than a datagram | 4 does not bring it under the floor

proof  = for each tier, from the bottom: length | page | each list of the page | siblings, up to the next tier's depth or the cap
a list that is not wanted    = its digest
a wanted list, or part of it = 0 | digest,  or  1 | pivot | two marks | two parts,  or  2 + length | block
```

- A claim is 2 bytes. `stack` is a counter in the head, and a keeper holds each stack for a lease after the next, as it does layers today.
- A proof needs nothing from another datagram. One in 5,000 is longer than 1,200 bytes; a planner asks for that on the stream only if the archive is silent.
- The keeper opens parts, the latest first, until no closed one could raise the bound or pass the floor, or six blocks are open. **A closed part counts as having its latest visit in the area,** so any choice is safe.
- The planner finds a bound for each tier, from all the words of the search, and takes the highest. Two spans with badges are of one record only if their ends and badges agree. It may read a proof first, and hash it only if it spares an ask.
- A failed proof counts against its keeper only in state 0.

## Versions

### The head

```
signature (256) = the cube root, modulo the owner's RSA key, of   0 (1) | w (32) | (length (1) | fields | zeros) xor MGF1(w)
w               = SHA-256("tidewater head 2" | alliance | owner | machine | the 223 bytes before the xor)
fields          = version | seq | unchanged | roster | records | signed | lull | stack | anchor (12) | digest of the parts (16) | cap (96)
```

The fields are [tagged](tagged-formats.md), and take at most 196 of the 223 bytes (with an anchor of 16, in the prototype). The padding is Bellare and Rogaway's PSS-R with no salt, on the arithmetic of `filippo.io/bigmod`, which is the standard library's own. The checker compares every byte.

The **long form** is the same fields, followed by an Ed25519 signature of the machine's own key. It is for addenda, which six witnesses check and which also carry a `Position` ([register.md](register.md)), for the first version of an incarnation,
and for any version while the RSA key is being made. A version has one form only.

### The parts

The digest of the parts is of each one's tag and digest. A member works it out from what it holds, so nothing is sent of a part that did not change.

| Part | Holds | |
| --- | --- | --- |
| `pledge`, `held`, `cells`, `log`, `steps`, `tags`, `properties`, `about`, `release` | As today | |
| `newest`, `open` | As today, but for keys in no tier at all | Mostly empty |
| `stack` | The version of the keys; for each tier: shape, and the root of the stack up to it (12) | New |
| `next` | How many tiers stay; the shape and root of one that will go on them | New tag |
| `settings` | Tagged fields that seldom change: the versions of places and words, gaps, first era, the name of the history, `until`, and what the member speaks | From the head |
| `key` | An RSA modulus (256), and the machine's Ed25519 signature of it with the alliance, owner and incarnation | New |
| `members` | Nested parts for the records that only members' readers may see: outline, stack and its root, records, last write | Room |
| `folded`, `fresh`, `unkeyed` | | Gone |

```
delta = for each part that changed: tag | length | edits
edit  = where in the old part | bytes to copy from there | length | new bytes
item  = kind 7 and hops (1) | origin | length | form and machine (1) | head | length | delta | index | link (12), unless the index is 0 | age
```

The item takes the kind that gossip left for later releases. A relay passes on the bytes that it got. If it has skipped a version it copies only the starts of parts, as today.
A head is checked before its delta is read. A delta that does not give the signed digest leads to a pull, and is a fault only in answer to one. A pull's answer always has `key`.
An unknown RSA key is a reason to pull too.

A manifest stays immutable, but is split: a version allocates its head and its list of shapes, and shares the rest by one pointer.

### Pace and beats

A busy node signs 9 s after its first uncovered write, and is quiet again after 18 s with none. A quiet node signs at once, and its version is pressing, as today. So the 12 s and the 2 s stay as they are.

Beats stay at 3 s, and so do their notices: [without either](#what-failed), gossip fails its tests of faults. They get shorter, between members that have announced the format:

```
beat    = kind and hops (1) | origin, less the one before (4 bits; 15: a varint follows) | check (4 bits) | link (12) | age, in 128 ms, rounded up
notice  = the first two of those
check   = the index plus the anchor's first byte, modulo 16
link i  = the first 12 bytes of SHA-256(alliance | owner | version | i | link i+1)
```

The check gives the index, since a lease is ten beats. A link that does not fit is no fault: its receiver sends a full notice, which shows who is behind.

### Keepers

There are always 32 slices. The groups are a power of two near 4√n, with at least 7 members each: 128 for 1,000, so a word still takes four probes. Their number is no part of the format. An owner sends each new layer to one relay in its group, before it signs.

```
offer = owner | stack (1) | shape | slice | path from the layer's root to its tier's (60) | layer
```

A keeper opens a layer on top of those below, and compares the root. It writes all layers of a stack that has stood for 10 s to its packs, with their index, so that they outlive a stopped owner and its own restart.
It judges by its own layers through a proof, so it needs no checksums of pages on the heap. An owner keeps them for its own layers, since it leaves out what they pass.

## Room for what comes later

| For | In the format |
| --- | --- |
| `/changes` | `seq` less `unchanged` is the last write that touched a public record. **Every such write stops the beats,** a delete too. So a vouched manifest proves that nothing was written after it. The history's name changes with a loss of data |
| Embargoes | `until`, a required field of `settings`: the earliest lapse that the version does not cover, plus 30 s. From then the manifest rules nothing out, whoever vouches for it. A lapse is widened for as a write is |
| Visibility | `own` records are in no part. `members` records have parts and a stack of their own, so that an anonymous reader's coverage cannot depend on them. A version's number still does, and `/network` shows it |
| Take-over | `machine` says which of the archive's keys signed, and the incarnation is the epoch. The second machine keeps all slices of its own archive. It goes on from the tiers whose `through` its adopted log has, so keepers fetch nothing. It rebuilds a run from its segments when it first has to merge it |
| `OR` | A probe for each word, as today. The bound is the highest |
| `NOT` | Nothing: no summary can prove a word present in every record |
| Long phrases | Any two of its words, within one tier, by spans and neighbours |
| Filters | The census, as today. Values as words need a new version of the keys, and no new format |
| End dates | A visit counts only if it began by then. At 100 million records that leaves a subject in a bay 8.8 contenders, where exact cells would leave 12.2, and the newest time alone 15.9. Over the last half of a billion records those were 12, 19 and 29, so they still grow with the size. |

## Safety

1. **Only proof skips an archive.** A proof ends at the cap of a head whose signature this planner checked. Every choice of the keeper's can only widen the finding, and so can bytes that make no sense.
2. **One tier has all the words of a record.** Today a word is left out of a tier if an older one covers it. That must not be carried over, or comparing within a tier would hide matches. Prefixes and ids may be left out, and so count in every tier if any passes them. Open records are one more tier, which has any word that some tier or `newest` passes.
3. **Digests of 96 bits.** A forger needs a second preimage. Today's 128 bits have no salt or position, so any of 2^24 pages at 100 million records, or 2^30 at 60 billion, will do: 104 to 98 bits.
   Here each hash is keyed by its position, so it is 96 at any size. The salt is drawn after the records are written, so a writer cannot prepare a collision, which today takes 2^64 tries. An owner can make one in 2^48, and could lie about its own records anyway.
4. **RSA-2048 has about 112 bits,** against Ed25519's 128, and so is not the weakest part. The key is certified for one incarnation. It is stored beside the machine's key, and is in no backup.
5. **Widening and vouching** are as today: a write stops the beats, a rebuild is from a snapshot and every write since, and every member checks a head before it uses or relays it.
6. **What gets worse.** Today `newest` lets a planner rule out a rare word even if an owner died before its last layers left. Now that archive is needed by every search for a word, until it or its second machine is back.
   The window is about half a second after each version. A group has 8 keepers, not 16, so fewer are near or can be dialled. And a keeper that guesses a word learns of all its squares, where it learnt only of the newest.

## Mixed alliances

**A member of 0.3.0 and a new one rule each other out by area, time, tags and properties, and not by words.** No code for the old tiers or proofs is kept.

| | |
| --- | --- |
| A new owner, while any member that is not silent has not announced the format | Signs today's head, with the gap `AnyWord`. Its `stack`, `next` and `settings` are optional parts, and `stack` and the cap optional fields. So released members hold and relay them, and new ones use them at once |
| Once all have, for ten minutes | Signs new heads. It goes back as soon as it holds an old head with no announcement. A member announces only if both of its machines can |
| A new member, of an old manifest | Reads today's head and delta, and takes it to have `AnyWord` |
| Probes, offers and fetches | New kinds of message, sent only to members that announce them. An old probe gets `unsupported`, an old fetch "not held", and an old offer is dropped with no fine. Old members try another keeper |
| An old neighbour | Is sent no new head. It takes that owner for silent and asks it, until the owner has gone back |

`manifest/released`, for the next release to delete, has today's head, its list of parts, its delta and its `have` (about 450 lines that exist), and the rule for the switch. Gossip and the witnesses call it by the form's byte.
`data/summary` and `data/kept` are caches, and are built and fetched again.

**The price is asks.** With no proofs 170 archives contend for a search at 100 million records, and with them 15 to 19. So halfway through an upgrade about 95 do, and at either end nearly 170 for the few planners of the other release.
And a search for a word is incomplete while a member of the other release is down. The upgrade from 1a33730 had the same price. To avoid it, a new member would have to publish and keep both kinds of tier:
about 2,500 lines more to keep, and twice the disk and folds.

## Order of work

Each step lands alone. Only 4 and 6 change what members send.

1. `tier`, with its tests and fuzzing. Squares move to `cells`.
2. Entries from records and from postings, runs, and the checkpoint by position. The tests' twin is a scan.
3. Pace from the first uncovered write, and every write stops the beats.
4. **The switch of tiers,** under today's head: publisher, keepers, pruner and probes together. Delete `filter` but for its lists, `visits`, and the stored keys. Add the planted faults: a word left out of its tier, a tier kept on another bottom, a closed part taken for empty.
5. Proofs in datagrams that stand alone, floors in probes, and the empty word.
6. The long form with edits, short beats, the switch, and `manifest/released`. Add it to `.ci/upgrade`.
7. The RSA form. The simulation needs keys from a pool: one takes 0.2 to 0.4 s to make.
8. Folds of large tiers in the background, the largest size, a budget for visits, and narrowing by range.

## Measurements

All are of one run, on four cores of a shared virtual AMD EPYC at load averages of 13 to 50. Tuning used seed 811. The table at the top is of seed 6271, with all 1,000 archives and 4,000 searches.

```sh
TRACE=t tidebench requests --records 100000000 --seed 6271 --searches 4000     # built at fa3f9b2a with experiments/format/trace.patch
go -C experiments run ./format/replay -trace t -seed 6271 chosen      # or -every 10, and variants such as growth=2 or page=64,upper=32
go -C experiments run ./format/versions t.parts
go -C experiments run ./format/bounds -records 60000000000 -seed 4099 -searches 2500
go -C experiments test ./signatures -bench . -benchtime 100x -cpu 1
```

`replay` builds real tiers through ten minutes of writes, and proves and checks each claim that today's planner made. It stops if a bound is under an archive's best match, which never happened.
It takes words from the corpus unparsed, so it has no stems. **No planner, keeper, gossip or network ran with the new format.** The contenders assume every proof, and a planner that buys those for `pan` will make more claims.

### Proofs

| | Claims a search | Bytes a claim: today | Now | Contenders: today | Now |
| --- | --: | --: | --: | --: | --: |
| **All** | 243 | 986 | **306** | 19.0 | **14.8** |
| `subject` | 74 | 1,795 | 437 | 6.3 | 4.2 |
| `rare` | 985 | 609 | 233 | 2.3 | 2.4 |
| `place` | 1,507 | 812 | 281 | 115 | 81 |
| `pair` | 1,504 | 817 | 258 | 142 | 100 |
| `quote` | 1,118 | 763 | 256 | 70 | 57 |
| `known` | 740 | 910 | 299 | 200 | 199 |
| `pan` | 0 | | | 9.0 | 4.7 |

Of the 306 bytes, 142 are the path, 123 the pages of 3.7 tiers, and the rest lists. With upkeep, at 2,000 searches a second, a member's proofs, claims and layers fall from 545 KB/s to 172, or 32%.
A check is about 18 hashes of 0.1 µs and the reading of bits. Today's 8.3 µs includes the tool's slow search for a layer. So the CPU that is saved is mostly that of sending a third as much.

### Each choice by itself

One archive in ten, seed 811, before badges and the empty word were added. Each row changes one thing from the first.

| | Proofs, KB a search | Upkeep, KB/s | Kept, MB | Contenders |
| --- | --: | --: | --: | --: |
| Today | 242 | 35.6 | 32.0 | 19.75 |
| **The base** | **73.5** | **18.3** | **30.8** | **18.35** |
| A tree for each tier, with its slices' roots in the manifest (counted) | 117 | | | |
| Digests of 16 bytes (est.) | about 88 | | | |
| A cap of 1 node; 4; 32 | 82.5; 76.5; 67.5 | | | |
| Bottom pages of 20 bytes; 64 | 72.8; 78.2 | | 33.2; 28.8 | |
| Upper pages of 12 bytes; 32 | 68.1; 80.8 | 19.2; 17.9 | 32.0; 30.2 | |
| Merge at a quarter as many records above; a half; twice; three times | 68.2; 69.8; 78.4; 82.4 | 26.7; 21.9; 15.7; 14.8 | | |
| 16 slices in 64 groups | 73.8 | 34.8 | 61.7 | |
| Blocks of 32 bytes; 128 | 72.8; 75.4 | | 35.9; 28.5 | |
| Two blocks opened at most, not six | 70.7 | | | 20.21 |
| Visits for fewer words: min(n/1024, √n/4) | 72.5 | 17.1 | 26.3 | 21.09 |
| Precision of visits 1; 5 | 73.0; 73.9 | | 29.5; 32.1 | 18.41; 18.34 |
| Neighbours in every tier; from 4,096 records | | 19.5; 16.5 | | 18.26; 18.69 |
| Marks of 8 s in upper tiers | 73.1 | 17.1 | | 18.67 |
| Words compared within a tier: **taken** | | | | 17.82 |
| And the empty word, and a path with each layer: **taken** | 74.1 | 19.5 | 32.5 | 17.52 |
| And badges of **2 bits**; of 4 | 75.7; 76.5 | 21.6; 22.9 | 34.1; 35.1 | 15.49; 15.19 |

- Upper pages of 12 bytes took a keeper 625 µs a second to open, for 368.
- Visits that say since when add 5% to what is kept and 1% to proofs. They are not in the table at the top.
- **An archive that has grown by writes has more tiers.** With three more under the written ones, proofs took 91.5 KB, a keeper held 42 MB, and 16.4 contended for 17.8. Today's format would grow too, and was not run so.
  After an hour of writes, in place of ten minutes, upkeep was 22.4 KB/s for 20.5 (one archive in 25). Merging at twice as many made that 19.9.

### What a member receives

| At 61 versions a second | Bytes a version | KB/s | |
| --- | --: | --: | --- |
| Head | 256 | 15.6 | Today 313 |
| Cells, steps and tags, as edits | 26 | 1.6 | Measured. With only the starts of parts copied, 85 |
| The new tier's shape and root, as an edit | 55 | 3.4 | The shape is 37, measured. Today's roots and newest keys are 890 |
| The item, and notices | 29 | 1.8 | Est. |
| Beats and frames' headers | | 3.6 | Est., from 6.1 today |
| Layers | | 22.3 | Measured |
| **All** | | **48** | |

If that proves too tight, merging at twice as many records saves 2.5 KB/s and adds 7% to proofs. With 64 groups it would be about 70, or 60 with that and fewer neighbours.
An idle member's gossip is now 13.3 KB/s (4.0 measured among 300). Short beats make it about 7.4. TCP, TLS, keeping links alive and witnesses add perhaps 2.5, and nothing here shortens those.

At 10,000 members, each writing as now, a member would take in 610 versions a second: 260 KB/s, and 5 ms of each second to check them. Layers would be 56 to 110 KB/s, with 512 or 256 groups. That needs another design.

### Signatures

CPU for each version with cold caches, in three runs. A neighbour's frame has about 7 versions, and a round 43.

| | µs | Bytes beyond the fields | |
| --- | --- | --: | --- |
| Ed25519, one by one | 38, 34, 35 | 64 | Today |
| The same, with each key expanded | 39, 27, 30 | 64 | |
| A batch of 7; with keys expanded | 35, 25, 31; 26, 22, 21 | 64 | 2 to 3.6 KB of garbage each |
| A batch of 43; with keys expanded | 23, 21, 18; 20, 16, 15 | 64 | Waits up to 0.7 s for its round |
| A table of multiples for each key | 25, 18, 19 | 64 | Arithmetic only. 30 MB or more at each member |
| Winternitz, 128 bits | 30, 27, 27 | 560 | Hashing only |
| `crypto/rsa`, exponent 65,537; 3 | 56, 40, 35; 30, 17, 24 | 256 | It prepares the modulus at each call |
| `bigmod`, exponent 65,537 | 27, 22, 22 | 256 | Arithmetic only |
| **`bigmod`, exponent 3, with the head inside** | **10, 7, 7** | **34** and the unused room | A whole check. Signing takes 3 ms |

Among 1,000 processes on one machine that saves about 1.7 cores, of which batches would save 1.0. On a machine of its own it saves a member 0.2% of a core.
So step 7 is last, and the long form works without it. That form is about 10 bytes shorter.

### At 60 billion

`tidebench requests --sample` needs half an hour of eight cores for 16 archives, so `bounds` does less for each record. For searches with an area it dates every record, and makes in full only those as new as some floor.
**We stopped it after the last quarter of each of the 1,000 archives,** the one of 3 billion included. For the others it makes 47 archives in full, 1.7 billion records, and takes the 3 of 50 with over 250 million to contend always.
Its floors for `pair` and `quote` are those expected from the words' frequencies. It rounds times as tiers do, and uses no cells. At 100 million it gave 4.4 for `subject`, as `replay` did.

| Contenders | Share | [Today](spans.md#at-full-size) | Today's spans, in this model | This format |
| --- | --: | --: | --: | --: |
| `subject` | 63% | 76 | | **5.5** |
| `pan` | 10% | 65 | | **5.4** |
| `area`, with no end date; `sea` | 4.5%; 2% | 89 | | 3.2; 6.2 |
| `place` | 5% | 317 | 359 | 304 to 313 |
| `known` | 2% | 668 | 739 | 721 to 739 |
| `pair` | 1% | 784 | 713 | 580 to 626 |
| `quote` | 1% | 478 | 538 | 434 to 528 |
| The rest, taken as today | 11.5% | | | 2.5 of the mix |
| **All** | | **107** | | **46 to 49** |

A range is from five tiers to two. `subject` rose by 0.2 with each doubling of the scan, so a whole one might give 6, and `place` fell by 20. `known`, `pair` and `quote` had only 44, 23 and 10 searches.

So visits do what the first two cures and the fourth of [spans.md](spans.md) were meant to, and tiers of any size the third. **Over four fifths of what is left is searches with no area.** For those we tried, in five tiers:

| | `place` | `known` | `pair` | `quote` | Of the mix |
| --- | --: | --: | --: | --: | --: |
| 32 spans that overlap, as today | 352 | 721 | 690 | 452 | 43.4 |
| 512 of those | 349 | 658 | 678 | 450 | 41.9 |
| 32 that must end together | 326 | 721 | 639 | 446 | 41.6 |
| **And have the same badge of 4 bits** | **304** | **721** | **580** | **434** | **39.8** |
| 128 of those | 263 | 681 | 441 | 398 | 35.2 |
| 512, with badges of 8 bits and 256 bits of neighbours a side | 201 | 658 | 264 | 226 | 28.1 |

The format allows any number of spans, so an owner of large tiers can keep 128 with no change to it. We did not measure their bytes. Wider neighbours would need a new version of the keys, and gain 1.5.

### What a keeper holds

**No archive of over 12 million records was built,** since the prototype holds its entries on the heap. These are whole stacks with their index, which is 35 to 40% of each. The index was not tuned.

| Millions of records | 0.6 | 1.3 | 2.3 | 4.1 | 8.0 |
| --- | --: | --: | --: | --: | --: |
| MB | 9.7 | 79.5 | 27.3 | 28.3 | 61.2 |
| With visits only for words in one record of 4,096 | 9.1 | 67.5 | 26.4 | 27.1 | 60.1 |
| With next to none | 8.4 | 20.7 | 25.4 | 26.6 | 59.3 |

Visits cost next to nothing in most archives, and three quarters of the stack in a few, presumably those of ships and of the whole world. Seven others, of up to 12 million, took 18 bytes a record together, which is 3 to 4 times today's tiers.
At that ratio a keeper of 128 groups holds 1.6 to 2.1 GB at 60 billion. By the trend from 42 bytes a record at 100 million it holds 3.1. The limit is 4.6 bytes a record.

**So step 8 needs a budget, and a measurement of a large archive.** The format has room for one: an owner may replace a word's older visits by the coarser square that holds them, with their latest time.
We would start by letting visits take no more bytes than the rest of a tier, and by keeping today's limit on ids, which the prototype lacks. Large archives' floors are recent, so that should cost few contenders. Neither was run.

## What failed

- **Slower beats, and beats with no notices** (`experiments/format/beats.patch`). Every second link alone halves an idle member's gossip, from 4.0 to 2.2 KB/s among 300. But then partitions healed too slowly for their test, and an alliance under loss converged too slowly, as it did with beats every 4 s.
  With no notices, leases lapsed behind a bad relay and with 10% paused. We had thought both were free.
- **Merging by the count of versions.** A burst then lay on a tier of one record, and could be no deeper than that. 1.5% of the proofs outgrew a datagram, and all took 38% of today's bytes.
- **Visits for nearly every word, with 18 bits for each tile,** made a keeper of 64 groups hold 75 MB. With none at all, `subject` had 30 contenders for 4.4. Even now a tier is twice today's size, and only the 128 groups hide that.
- **We expected more spans to help large archives.** By themselves 16 times as many gain 3%: one record in ten is an interval, and those overlap everything.
- **We expected smaller proofs to be cheaper to check.** A binary path has twice the hashes.

These were settled on paper:

| | Why not |
| --- | --- |
| One tree that keepers update in place | 5,000 keys a second at each keeper, at about 3 µs: 15 cores among 1,000 |
| Keepers merge tiers for themselves | Saves most of the upkeep, but costs 20 times the CPU of receiving it |
| One opening for all archives, by KZG or Pointproofs | 48 bytes a probe, but milliseconds for each leaf at an owner, and a trusted setup |
| One tree for a cluster of archives, which each owner checks and signs | A tenth of the path, but only for old tiers, and owners would have to agree |
| Planners that cache the tops of trees | A planner claims each archive 4 times a version. The cap gives the same with no state |
| Cells of their own for future dates; more cells | The empty word does more, and costs other members nothing |
