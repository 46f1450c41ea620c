# A segment of tagged sections

**Status: current in part.** Sections and their rebuilding stand. [segment-format](segment-format.md) has the present format, 5.

A new tokenizer had to reach every stored segment, with no operator and no wrong answer on the way. A kept summary and columns of
properties were to follow. Formats 2 and 3 had a fixed footer, so each of those would have been a format and a migration of its own.

Format 4 lists its sections by name, each with the version of the code that derived it. The bytes of the body did not change, so
formats 2 and 3 read as two sections, `records` and `terms`, whose terms are of tokenizer 1.

## Who rebuilds

| option | verdict |
| --- | --- |
| A file beside the segment for each derived section | It would write less. But the catalogue, backups, mirrors and salvage would each need to know of a new kind of file, and a row holds its length in words, which the tokenizer decides. Not built |
| A job that patches one section | A second writer of segments, with its own cases of crashes and late deletes. Not built |
| **Every merge derives what its inputs lack, and a rebuild is a merge of one segment** | The job is 12 lines. Crashes, deletes during the rebuild, mirrors and backups were already tested for merges. The same code later served to mend a damaged index |

Copying the rows and postings costs 1.9 µs a record. Parsing the bodies and inverting them again makes it 11, so a cheaper way of copying had little to gain.

Inverting takes about 20 bytes for each use of a word, which is gigabytes for a full segment. So a merge inverts 4 million uses at a time into a run,
in the format of the `terms` section, and merges the runs as it merges any input. The first version (d6e26eb) kept the runs in the heap. That is as much memory as the
terms take disk, and an archive of long texts could have run out of it at every start after the upgrade. Runs now go to scratch files.

## What answers meanwhile

| option | verdict |
| --- | --- |
| Rebuild before the node opens | Right and simple, but no writes and no searches of any kind for 11 s a million records |
| Use the old terms | Wrong: the old postings have no `kaneohe`, and a summary made from them would rule the archive out |
| Report the archive as missing from searches for words | Honest, but even an archive of ten records would give partial answers for a moment |
| Use the old terms for records that are plain ASCII | Quick, but fitted to this one change of tokenizer |
| **Read the records** | Right for any change. It is as good as the third for a large archive, and complete for a small one |

Only the last was built. The tree still rules out leaves by place, time and rank, so a page is far cheaper than a count.
The summary's list of terms comes from the records in the same way. Only the statistics for relevance use the old terms, since they choose no match.

CPU for one segment of 500,000 corpus records, one run on one core of a machine with a load average of 20 to 30 (`BenchmarkOutdated`):

| | current terms | stale terms |
| --- | --: | --: |
| a page of ten for one word | 0.07 ms | 32 ms |
| the same with a count | 0.08 ms | 3,900 ms |
| listing the terms | 14 ms | 6,200 ms |
| a merge of the segment | 0.95 s | 5.5 s |

So a count, or a word that is absent, fits the default deadline only up to about 100,000 stale records on such a machine.

We loaded 4.5 million records into three nodes of 0.2.0 with mirrors, and started the new program on their folders, on the same busy machine.
The nodes were ready after 8.5 s, and everything was rebuilt 45 s later. Every 3 s we counted three words and searched one box.
The box was always complete. Each count of words was partial, and named the archives still at work, until the last was done.
Then the count for `erosion` was the same as before, and `kaneohe` was found. The rebuilt segment that we compared was identical at the mirror.

**The price:** an archive of a billion records would be missing from most searches for words for about three hours, since one long merge runs at a time.
If that matters, rebuild several segments at once: they are independent.

## What the format costs

Parsing and writing 200,000 corpus records (`BenchmarkIngest`), five runs of each in turn. This includes the new tokenizer, and other changes to the parser.

| | CPU µs a record | bytes a record |
| --- | --- | --: |
| a09e045 | 16.2, 16.5, 14.6, 21.9, 22.9 | 189.9 |
| format 4 | 17.8, 13.9, 18.4, 23.5, 21.0 | 189.9 |

The means differ by 3%, which is far less than the runs do.

## Newer is not damaged, and a bug is not damage

The footer's checksum now covers the format's number, so a flipped bit there is damage and a sound later format is a refusal. Every later format must keep that tail.

Any runtime error within the index used to be reported as damage, and the advice for damage gives up records. Now only a failed checksum or a memory fault is.
One case looked like a bug and was not: a page that goes bad after its check, with no change of stamp, shows up as an index out of range.
So a reading that ends in such an error checks its pages again before it blames the program.
