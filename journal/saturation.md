# Do the filters of very large archives still rule them out?

**Status: a record** of the code of its time.

A filter of fixed size fills up, and then its archive is asked for every word. Ours are sized to the vocabulary, and by itself one passes
0.09% of absent words ([filter-keys.md](filter-keys.md)). But a running node builds its filter in layers while writes arrive, says "any word" until
they are built, and depends on keepers that must fetch them. So we ran whole networks. The target is that each big archive is
asked for at most 0.3% of the words that nobody holds.

## Method

Both networks were real processes at 275d98d with default settings. They ran at once on one 32-core virtual AMD EPYC with nothing
else of ours on it, on 12 and 20 cores. They were not on separate machines, so the times to sync include no real network. One run each.

**One big node among 299 small ones**, which hold 1.5 million records together. From 256 members on, planners do not hold a large filter, so proofs are needed.
The big node is started by hand to give it all the cores, and each part is loaded through a `cluster.json` that lists only that part.

```sh
tidewater cluster init --dir a --nodes 300
tidewater serve --dir a/a0000 &
tidewater cluster up --dir a
mkdir big small
jq '.nodes |= (.[:1] | map(.dir = "../a/" + .dir))' a/cluster.json >big/cluster.json
jq '.nodes |= (.[1:] | map(.dir = "../a/" + .dir))' a/cluster.json >small/cluster.json
tidebench load --dir small --records 1500000 --seed 70301 &
tidebench load --dir big --records 50000000 --seed 70302 --per-archive 12
bench/saturation.py ask --dir a --big a0000 --seed 70303
```

**100 nodes of 5 million distinct words each**, in 10,000 records of 500 random words.

```sh
tidewater cluster up --dir b --nodes 100
bench/saturation.py fill --dir b --connections 25 --seed 70304
bench/saturation.py ask --dir b --seed 70305
```

`ask` sends 30,000 absent words to all planners in turn, and counts for each archive how often it is eligible. It then takes
words that one record alone holds from the big archives, and searches for them from random planners.

## Results

| | 50 million records among small nodes | 100 nodes of 5 million words |
| --- | --: | --: |
| **Absent words for which a big node is asked** | **0.107%** | **mean 0.088%, worst node 0.130%** |
| Absent word: nodes asked, mean and most | 0.23, 28 | 0.09, 9 |
| Word with one holder: nodes asked, mean and most | 1.21, 10 | 1.10, 3 |
| The same: probes, mean and most | 1.9, 2 | 0.9, 1 |
| The same: not found | 0 of 913 | 0 of 1,000 |
| Load | 314 s | 169 s |
| From the last write until every filter is built and all are synced | 17 s | 36 s |
| A big node's own filter, and its store | 12 MiB, 12.9 GiB | 12 MiB, 145 MiB |
| Kept filters at a node, mean and most | 3.8 MB, 4.6 MB | 150 MB, 150 MB |
| Fetched by a node since its start, mean | 8.8 MB | 385 MB |
| Anonymous memory of a big node afterwards | 53 MiB | mean 40, most 46 MiB |
| The same under the load | peak 312 MiB | at its end: mean 45, most 157 MiB |

All 61,913 answers were complete. A small node held 20 MiB.

- The whole network does as well as the filter alone. At 0.088% a node is expected to pass 26 of 30,000 words, give or take 5, so a worst of 39 among 100 is chance.
- **The mean is within "the holders plus 3", but not every search is.** One absent word asked 28 nodes, and one present word 10. The cause is [below](#archives-erred-together).
- **A bulk load switches a filter off.** Until the fold that follows it, the archive is asked for any word: here for up to 13 and 17 s after the last write.
- Keepers fetched about 2.5 times what they ended up holding, since layers built during a load are superseded.
- Not measured: the rate while the big nodes go on taking writes, and prefixes, for which a very large archive is nearly always asked.

## Archives erred together

At 0.23 archives a word, chance would give 28 about never. So we judged words against 300 real manifests with every layer at hand, which leaves out probes and timing:

    git checkout a09e045
    go run ./experiments/elimination -archives 300 -records 1500000 -seed 70301 -writing 0 -absent 300000

| of 300,000 absent words, those that pass | 0 archives | 1 | 2 | 3 | 4 | 5 | 6 to 37 | mean |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| one hash for all archives | 254,097 | 34,266 | 7,108 | 2,277 | 968 | 465 | 819 | 0.229 |
| **a hash for each** | 238,599 | 54,562 | 6,291 | 518 | 28 | 2 | 0 | 0.229 |
| Poisson, worked out | 238,600 | 54,640 | 6,256 | 478 | 27 | 1 | 0 | 0.229 |

We first suspected the newest keys, which keep only 24 bits. None of the worst words that we looked at was among them. It was the layers: archives share their common words, a key set the same bits
in every archive, and its page follows from its high bits. So a word's neighbours were the same everywhere, and one whose bits lay among theirs passed everywhere.

Each owner's number is now mixed into its keys, all but the bits that choose the slice, so one word still needs one group in eight. That is three multiplications for each archive judged.
Filters are a cache, and are rebuilt once. A word that passes more than three of 300 archives is now 1 in 10,000, where it was 1 in 133. Among 1,000 archives chance alone makes that about 1 in 100.
On 260 real processes with 1.5 million records, 30,000 absent words then asked 0.19 nodes on average and 4 at most, so no probe was skipped either.

One kind of word is still wrong at many archives at once, by design: the start of a common word ([filter-keys.md](filter-keys.md#prefixes-kept-as-half-keys)).
