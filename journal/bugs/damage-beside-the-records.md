# One bad page beside the records cost thousands of them

**Found by** the independent tester of storage (storage-1, storage-2, storage-10).

**How it showed.** One sector among the checksums cost 7,634 of 100,000 records. The last page of the file cost them all, and so did five pages that ended with the offsets of the groups.

**Cause.** The checksums were outside the parity, and the two footers shared a page. Every row was found through one page of offsets, and a segment could not be opened without the root of its tree.

**Fix.** The body ends with a section, `spare`, that has the checksums and the footer again, and then three empty pages. So no four pages in a row take both copies, or a page with its parity.
Offsets that are beyond the parity are worked out from the groups, which lie end to end. A root that cannot be read is taken to rule nothing out.

Segments without the section are rewritten in the background. Until then their checksums can be worked out again: the body must give a parity with the checksum that the footer has.
Changes to two pages can cancel out in the parity. A CRC is linear, so the changes to their checksums then cancel out too, and that case is refused.

**Cost.** Each segment takes 0.1% and about 16 KiB more, and the smallest takes 33 KiB. Every stored segment is rewritten once. The format keeps its number, and a mirror of 3b1e79d takes the new files.

**What failed.** A new format with the checksums under the parity would be smaller. But a node ships its segments to its mirror as they are, so it could not have been upgraded first.
The section does not help an earlier segment, or a phrase book that is beyond the parity. [A spare file](segment-lost-whole.md) does.

**Test.** `index.TestAnyFourPagesInARowHeal` zeroes, flips and hides every page, alone and four in a row. `index.TestAnEarlierSegmentOutlivesItsChecksums`, `index.TestWideDamageCostsOnlyTheRecordsOnIt`.
