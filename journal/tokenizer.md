# The second tokenizer

**Status: current.**

The first took runs of letters and digits. Searches for `kaneohe`, `Oahu`, `Marthas`, `Aero` and `海岸` were marked complete and found nothing,
though `Kāneʻohe`, `O‘ahu`, `Martha's`, `Ærø` and `東京湾の海岸侵食調査` were stored. It also followed whatever Unicode tables it was built with.

## Apostrophes

Our first guess was to take Unicode's word segments (UAX #29) as they are and drop the apostrophes. That mends every reported case, and breaks as many others:
`coast guard` no longer finds `Coast Guard's`, nor `érosion` `l'érosion`. The standard also keeps `spill.The` and `a_b` as one word.

`experiments/tokenizer` runs five ways over the 3,878 cells of prose (878 KB) in three files of NOAA incidents and storm events.
It cuts phrases of two words from the text, and counts those that do not find their own cell.

| way | words stored | typed without the apostrophe | ending before an apostrophe | ending before `.`, `_` or `:` with no space |
| --- | --: | --: | --: | --: |
| cut at apostrophes, as before | 151,067 | 218 of 220 | 0 of 220 | 0 of 164 |
| join across them | 150,733 | 0 | 135 | 0 |
| Unicode's segments, joined | 149,049 | 0 | 135 | 164 |
| store such a field twice, cut and joined | 183,869 | 0 | 0 | 0 |
| **the joined word and its parts share one position** | 151,331 | 0 | 0 | 0 |

Storing twice takes 22% more words, and doubles a word's frequency for relevance wherever a field has one apostrophe. Sharing a position takes 0.2% more.
The postings needed no change, since they already hold positions. A query uses only the joined word.
`don` still finds `don't`.

As first built it lost two kinds of match that the first tokenizer had: `Jeanne d Arc` did not find `Jeanne d'Arc`, nor `O'Brien` `O'Brien's`.
For the second, runs of up to three parts are now words too. For the first, a phrase may go from one part to the next within a position.
Postings do not hold the order of the parts. Letting any order match would cost nothing, but `S Island` would find `island's`. A term for each pair of parts would
cost every phrase a look-up for each word. So the index reads the record, for just those docs that match only by sharing a position.

## Searching before the rebuild

At first a segment with old terms was searched by parsing every record, at about 5 µs each, so over 100,000 records missed the deadline for counts and absent words.
But the two tokenizers agree on ASCII without apostrophes, which a look at the bytes can tell. Those records now keep their old postings.
Four nodes of 0.2.0 with 3 million such records (2.2 million at one) were upgraded on a busy machine. The rebuild took 22 s after the last was ready. Three searches were refused in the first 1.5 s,
while the records were sorted, and all later ones took 1 to 9 ms, or once 424, with the counts and pages that 0.2.0 gave. Prose gains less: only by its share of plain records.
Finding candidates among the others by the old terms' prefixes and suffixes would close that gap, and was not built, since it is code for one migration only.

## Scripts without spaces

Each character with its marks is a word, so a longer query is a phrase. That finds any run of characters, needs no dictionary, and gives a query the same words
as the text around it would. A dictionary does not: it may cut a query differently from a sentence that holds it, and it would be one more version to pin.
Pairs of characters would rule out more archives, but then a search for one character needs a second kind of term. Neither was built.
The standard keeps runs of katakana and Hangul whole, which hides `データ` in a compound and `해안` before its particle, so we cut those too.

The price is false matches across the end of a real word, and weak filters: most archives in Chinese hold most common characters.

## Numbers

They are unchanged: `12,000` is the phrase `12 000`. Joining it would find `12000`, but would lose `12.000` and `12 000`, and over HTTP the comma must mean OR.

## Speed

Unicode's segmenter on all text took 44 ns a byte, against under 6 with a loop for ASCII in front. So it sees only a stretch between spaces that has an apostrophe or
a byte beyond ASCII. A fuzz test checks that the two paths agree. Folding each stretch with `x/text` then took most of the time, so the folded form of each character is remembered.

Nanoseconds for a sentence of about 70 characters (24 in Japanese), the best of six runs on a busy machine (`BenchmarkAppend`). The middle column is one run.

| | first tokenizer | second, folding each stretch | second |
| --- | --: | --: | --: |
| ASCII | 126 | 161 | 149 |
| English with one apostrophe | 91 | 1,120 | 553 |
| French | 4,506 | 9,756 | 1,248 |
| Russian | 8,621 | 24,226 | 5,644 |
| Japanese | 3,234 | 9,453 | 3,105 |

The three NOAA files, whole, go at 312 MB/s, from 338. That is lost in the cost of [writing a record](sections.md#what-the-format-costs).

## Second readings (version 5)

Searches for `côte`, `20km`, `كيش` and `"آب سنگ"` were complete and empty, beside `C&ocirc;te`, `20㎞`, `کیش` and the compound with a half space.
The difficulty is the upgrade. Any Latin word may hide behind a reference, so no word is safe to prune by, as all but 240 were for [radicals](bugs/radicals-were-spaces.md).

| way | beside a member of 0.5.0 |
| --- | --- |
| Fold anew, and raise the version of queries and summaries | Every search for a word is `unsupported` across the releases. Nobody could upgrade one node at a time |
| Fold anew, and keep those versions | An old planner asks for the Persian kaf, which a new summary no longer has: a false elimination of a record that was found yesterday. A new planner does the same to an old archive |
| Only widen the query | Works for kaf and yeh, with 2ⁿ spellings. No query can find `ⓞⓘⓛ`, which has no term |
| **Keep the first reading, and add a second as a further field** | Every word that an old planner can ask for is still there. A new planner asks for what was typed or its second reading, so old archives give all that they gave |

So a query still names tokenizer 4 at most, and other members see the same version of summaries. Each archive's summary agrees with its own answers, which is what pruning needs.
What an archive's own machines keep has `summary.KeysVersion`: the tiers' checkpoint, which a mirror copies too, and the sketches. A request for a shelf's entries names the tokenizer, and a shelf of 0.5.0 refuses it.
Old segments keep their outlines and tags. Their entries come from parsing, and their words from the way of [searching before the rebuild](#searching-before-the-rebuild).

References are decoded in the first reading instead, by the standard library. Nobody looks for `nbsp`, and they are the commonest case, which should not double a field.
Squared letters are decomposed by `x/text`, in the second reading only, since `SonarⓇ` must still have `sonar`. `™` and `№` stay spaces.
The seven Arabic letters are a table of our own: Unicode relates none of them, and Bleve's normalizer, which does, belongs to a whole search library. Teh marbuta stays apart from heh.

The price: nearly every Persian field, and each Arabic one with a final `ى`, has its terms twice. Its words then count twice in a field twice as long, which moves a rank little.
A planner of 0.5.0 checks each record by its own tokenizer, so it can miss an upgraded archive as `error` for a record that they read differently. A new one [takes either](trial-of-words-and-loads.md#the-upgrade). That is never a wrong answer.
All segments are rewritten, though most would give the same terms. Until then, an ask for a word cost 7.6 ms for 0.4 at a shelf of 28 million records, and the first read every body. A flag in the footer for "only plain text" would spare the next version that.

An ampersand now stops the loop for ASCII, which costs one more instruction for 16 bytes. Taking the rest out of that loop's function paid for it: the ASCII sentence takes 583 instructions, for 593 (callgrind).
The look for letters with a second reading is a pass of its own, which made Russian and Japanese 40 to 60% slower (1,390 and 690 ns, best of ten on a busy machine).

Six real nodes of 0.5.0, one with shelves, were upgraded in steps. At each step and from planners of both releases, all that was found before was found, and a nonsense word ruled out every archive but the one whose head was ahead of its shelves.
New planners found the new forms at upgraded archives. Old planners called those archives `error` for just those searches.

Stemmers, a thesaurus and corrections need no further version: each is a choice among folded words in the query.

## Pinning the tables

`x/text` picks its tables by the compiler: Unicode 15.0 with Go 1.26, and 17.0 with 1.27. Two members that built one release with different compilers
would disagree on new characters while naming the same version. A test alone would not stop that, since operators need not run it.
So a character that 15.0 does not have counts as a space, and Unicode promises not to change how the others decompose and fold.
It makes no such promise for categories or word breaks, so a test still digests the words of every character. We have not run it with Go 1.27.
