# The measuring kit

**Status: current.**

Every speed claim here is "right answers a second", so the kit has to generate a billion records without storing them,
offer load without slowing down when the cluster does, and say which answers were right while writes went on.
All figures below are from a 32-core virtual AMD EPYC that was running other work too.

## Records are a function, not a file

100 million records are 34 GB of JSON. A stored corpus would have to be copied to every machine and parsed for every
check. Instead a record is computed from (seed, archive, index, stamp) with its own SplitMix64 stream: 0.41 µs as
numbers, 1.3 µs with its JSON (`go test -bench . ./internal/local/corpus`). Three things follow.

- One archive loads over any number of connections, and each machine loads only its own nodes.
- A later write is just a stamp, its moment in microseconds. An inserted record uses the stamp as its index, so drivers
  on different machines need not agree on ids, and the record of a write is 33 bytes.
- The oracle never sees text or JSON while it scans. It compares word ranks and integer coordinates, which is both fast
  and as unlike the node's tokenizer and geometry as we could make it.

The generator uses floating point, so load and check on the same architecture.

## Hard on summaries, and where we had to choose

The shape follows the statistical model that the manifest was designed against, so that its predictions can be tested:
log-normal sizes, holdings with campaigns of a few years, two strays in a million, Zipf with a knee at rank 10,000. We
added ships, long tracks, ocean-sized footprints, wrong centuries, date-only archives (thousands of ties) and archives
in no time order. Sizes are evenly spaced quantiles, not draws: otherwise one seed's largest archive could be several
times another's, and seeds would not be comparable.

The model's 5% of records with a unique word works out at 5.06 million distinct words in 50 million records, too close
to the 5 million that we wanted. At 6% we counted 5,500,129.

Archives that truly match, for 2,000 searches over 1,000 archives and 100 million records
(`go test -bench Mixes ./internal/testing/tidebench/oracle`):

| kind | mean holders | searches with a match | the model's holders |
| --- | --: | --: | --: |
| bay | 2.3 | 76% | 2 with one word, 0.1 with two |
| area | 9.7 | 99% | |
| rare word | 2.0 | 97% | 3, by construction |
| rare phrase | 1.3 | 100% | |
| prefix | 57 | 100% | |
| sea | 212 | 100% | |
| everywhere | 1,000 | 100% | |
| **standard mix** | 22.5 | 83% | |
| **heavy mix** | 49.6 | 100% | |

- Half of the bay searches take their words from a record in the bay, so that at least half have a match at any size.
  The other half draw from a list of topics, a few of them busy.
- "Rare words, phrases or prefixes" can be read two ways. We made all three rare. A phrase of common words defeats any
  summary of single words, and is measured apart as `common-phrase`.
- A prefix is cut from a rare word but often also starts a common one, hence its 57 holders.
- The 5% of searches over a sea or everywhere are four fifths of all holders. So asked/holder over the whole mix can
  look fine while bay searches ask too many. Read it by kind.
- Our first heavy mix (25% seas) had 84 holders. It is now 5% seas.
- Words are independent of place. Real vocabularies lean by region, which would make word filters look better.

## The oracle

It generates every version of every record once, and tries it against the sampled searches. Trying all pairs would be
2 × 10¹¹ tests, so each search is filed under one thing that its matches must have (its rarest word, a prefix, a column
of longitude), and the full, plain match runs only on those. 2,000 searches at 100 million records took 20 s on 6 cores
for the standard mix and 38 s on 4 for the heavy one.

**Writes in flight.** We did not want to pause writes to check, since races are the point. Each write is noted before
it is sent and again when acknowledged. For one search, a version is *sure* if it was acknowledged before `as_of` and no
rival write could have followed it by the search's end, *impossible* if it was sent after the search or surely
superseded before it, and otherwise *unsure*. The page must hold nothing impossible and skip nothing sure, and the count
must lie between the sure and the sure plus the unsure. Footprints within 3 cm of an outline are unsure too, as decimal
degrees are not exact in binary. The notes go straight to a file, so a killed driver does not cost a reload.

**Checking the checker.** A twin that reads the JSON and uses a geometry library agrees with it on every kind of search.
Twenty planted faults are each caught with the right reason. OpenSearch's answers pass it too, which is a check by a
third implementation.

**A wrong guess.** The first oracle took loaded records as always visible. The first small end-to-end test then showed
15 wrong answers in 99. They were right: the searches came within a second of the load, their `as_of` was before it, and
the contract allows that. The load is now a write like any other, and a run waits 30 s after it, because until then the
oracle can prove almost nothing.

**What it cannot see.** Only first pages in newest-first order; no OR or NOT; no accents; nothing across the
antimeridian; and nothing about a write in the up to 30 s between `as_of` and the search, unless it is returned.

## The driver

A closed loop sends less when the cluster stalls, and so hides the stall. This one sends on a Poisson schedule and times
from the scheduled moment. While the clock runs it reads only the `coverage` member of a reply; sampled replies are kept
as bytes and parsed afterwards. At 4,000 bay searches a second it used 0.86 cores with 24 threads, 0.69 with 4 and 0.67
with 2 (one 4 s run each; 0.85 with 4 under a profiler), so it keeps to a few threads. Two fifths of that is the kernel,
and a tenth is drawing the searches.
