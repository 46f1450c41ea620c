# The next format of manifests, tiers and proofs

A specification, with the measurements that chose it. **The product does not use it yet.** The prototype is in `experiments/format`: `tier` builds, proves and checks, `sign` and `version` make heads and deltas,
and `replay`, `bounds` and `versions` measure. "Today" is fa3f9b2a, whose formats are those of 0.3.0. *Est.* marks what was worked out and not run.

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
4. **A tier has whole records.** So the words of a search must meet within one tier.
5. **A head travels inside its own RSA signature:** 256 bytes in all, and 10 µs to check.
6. **The owner merges its own sorted runs,** and a tier covers a range of writes. Segments store no keys.

| At 100 million records | Today | This format |
| --- | --: | --: |
| Proofs of the same claims, KB a search | 242 | 74 |
| Claims, KB a search | 16.6 | 1.0 |
| Layers that a keeper receives, KB/s; that it holds, MB | 36; 32 | 18; 31 |
| Contenders | 19.8 | 17.8 |
| Checking a head, µs, cold | 38 | 10 |

These are of the seed that was tuned on, and of one archive in ten. At 60 billion records a subject in a bay has about 5 contenders, by a scan of the newest sixteenth of every archive.

## Terms

| | |
| --- | --- |
| key | 62 bits of a hash of a word, a tag, a prefix or an id, and 2 for which it is. Tags count as words |
| square | Of the map: a quarter of a degree at level 0, and 2°, 16° and 128° at levels 1 to 3. A **tile** is 8 by 8 squares |
| visit | A square, and the time of the newest record there with some word. A record's time is the later of its sort time and its end |
| uses | A word's [spans and neighbours](spans.md), as today |
| entry | A key with its uses and visits. A **run** is exact entries in order of key, which only their owner has |
| tier | The entries of one range of writes, as 2^depth pages. Its **shape** says how to read them |
| stack | An owner's tiers, the oldest at the bottom |
| layer | One slice of a tier: the pages whose keys start with the same 5 bits, or 4 in an alliance of under 512 |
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
        depth 5 | grain 5 | precision of spans 4 | of visits 4 | has neighbours 1 | five Golomb orders, 4 each | tiles 5 | each tile 18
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

bits of uses    = neighbours, if the tier has them | runs of marks | for each, the latest first: gap | length
bits of visits  = count | for each, in Z order: its tile, if that is new | its square in the tile 6 | mark
```

`tier/value.go` has each code. A list of over 16 bytes is outside its page. Visits there are cut into blocks of about 64 bytes, under a small tree whose forks hold a pivot square and the latest mark on each side.

```
layer, as sent = for each page: length | page | for each of its lists: blocks | for each: pivot | latest mark | length | bits
```

A box of a footprint is listed at the lowest level at which it touches at most 9 squares. So tracks, scenes and oceans need no other path.

### The owner's choices

None of these is part of the format.

| | |
| --- | --- |
| Pages | 32 bytes in the bottom tier, and 20 above it |
| Merging | Each version adds a tier. It takes in every tier down to the lowest whose records are no more than those above it |
| The largest tier | 1 GiB as sent, or about 400 million records (est.). Tiers of that size are never merged. A stack has at most 24, so a larger archive raises that size |
| Which words list visits | Those in at least min(n/4096, √n/16) of the tier's n records |
| Neighbours | In tiers of 512 records or more |
| Precision | 8 for spans. For visits 3, or 1 in tiers that are kept on the heap |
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
A tier costs its owner's uplink about 230 bytes a record, merges included.

## Probes and proofs

```
probe  = key (8) | flags (1) | area, if wanted | floor, if any | for each claim: owner, less the one before | stack (1)
flags  = wants uses 1 | wants an area 2 | has a floor 4 | of the members' audience 8
area   = runs, at most 48 | for each: its first square and its end, in Z order, each less the number before

reply  = datagrams. Each is: the request's id | whether it is the last | for each claim: owner, less the one before in this datagram | state (1) | proof
state  = 0 proved | 1 proved, from layers that no head has confirmed yet | 2 not held | 3 longer than a datagram | 4 does not bring it under the floor

proof  = for each tier, from the bottom: length | page | each list of the page | siblings, up to the next tier's depth or the cap
a list that is not wanted    = its digest
a wanted list, or part of it = 0 | digest,  or  1 | pivot | two marks | two parts,  or  2 + length | block
```

- A claim is 2 bytes. `stack` is a counter in the head, and a keeper holds each stack for a lease after the next, as it does layers today.
- A proof needs nothing from another datagram. One in 10,000 is longer than 1,200 bytes; a planner asks for that on the stream only if the archive is silent.
- The keeper opens parts, the latest first, until no closed one could raise the bound or pass the floor, or six blocks are open. **A closed part counts as having its latest visit in the area,** so any choice is safe.
- The planner finds a bound for each tier, from all the words of the search, and takes the highest. It may read a proof first, and hash it only if it spares an ask.
- A failed proof counts against its keeper only in state 0.

## Versions

### The head

```
signature (256) = the cube root, modulo the owner's RSA key, of   0 (1) | w (32) | (length (1) | fields | zeros) xor MGF1(w)
w               = SHA-256("tidewater head 2" | alliance | owner | machine | the 223 bytes before the xor)
fields          = version | seq | unchanged | roster | records | signed | lull | stack | anchor (12) | digest of the parts (16) | cap (96)
```

The fields are [tagged](tagged-formats.md), and take at most 196 of the 223 bytes. The padding is Bellare and Rogaway's PSS-R with no salt, on the arithmetic of `filippo.io/bigmod`, which is the standard library's own. The checker compares every byte.

The **long form** is the same fields, followed by an Ed25519 signature of the machine's own key. It is for addenda, which six witnesses check and which also carry a `Position` ([register.md](register.md)), for the first version of an incarnation,
and for any version while the RSA key is being made. A version has one form only.

### The parts

The digest of the parts is of each one's tag and digest. A member works it out from what it holds, so nothing is sent of a part that did not change.

| Part | Holds | |
| --- | --- | --- |
| `pledge`, `held`, `cells`, `log`, `steps`, `tags`, `properties`, `about`, `release` | As today | |
| `newest`, `open` | As today, but for keys in no tier at all | Mostly empty |
| `stack` | The version of the keys; bits of a slice; for each tier: shape, and the root of the stack up to it (12) | New |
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
link i  = the first 12 bytes of SHA-256(owner | version | i | link i+1)
```

The check gives the index, since a lease is ten beats. A link that does not fit is no fault: its receiver sends a full notice, which shows who is behind.

### Keepers

From 512 members there are 32 slices and 128 groups, so a word still takes four probes. An owner sends each new layer to one relay in its group, before it signs.

```
offer = owner | stack (1) | shape | slice | path from the layer's root to its tier's (12 for each bit of a slice) | layer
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
| End dates | By cells and uses, as today |

## Safety

1. **Only proof skips an archive.** A proof ends at the cap of a head whose signature this planner checked. Every choice of the keeper's can only widen the finding, and so can bytes that make no sense.
2. **One tier has all the words of a record.** Today a word is left out of a tier if an older one covers it. That must not be carried over, or comparing within a tier would hide matches. Open records are one more tier, which has any word that some tier or `newest` passes.
3. **Digests of 96 bits.** A forger needs a second preimage. Today's 128 bits have no salt or position, so any of 2^24 pages at 100 million records, or 2^30 at 60 billion, will do: 104 to 98 bits.
   Here each hash is keyed by its position, so it is 96 at any size. The salt is drawn after the records are written, so a writer cannot prepare a collision, which today takes 2^64 tries. An owner can make one in 2^48, and could lie about its own records anyway.
4. **RSA-2048 has about 112 bits,** against Ed25519's 128, and so is not the weakest part. The key is certified for one incarnation. It is stored beside the machine's key, and is in no backup.
5. **Widening and vouching** are as today: a write stops the beats, a rebuild is from a snapshot and every write since, and every member checks a head before it uses or relays it.
6. **What gets worse.** Today `newest` lets a planner rule out a rare word even if an owner died before its last layers left. Now that archive is needed by every search for a word, until it or its second machine is back.
   The window is about half a second after each version. And a group has 8 keepers, not 16.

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

**The price is asks.** Halfway through, about half of the archives are judged with no proofs.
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
8. Folds of large tiers in the background, the largest size, and narrowing by range.

## What failed

With beats every 6 s, or every 4, leases did not hold under loss. With no notices of beats, they did not hold behind a bad relay (`beats.patch`).
