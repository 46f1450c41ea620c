# Five bad pages that held no record cost a whole segment

**Found by** the tester of the fixes to storage.

**How it showed.** With the five pages from the spare checksums to the checksums zeroed, `accept-loss` gave up all 6,000 records.

**Cause.** The two copies are three pages apart, and checksums were worked out again only for a segment without spare ones.

**Fix.** The spare section follows from the pages before it. So it is worked out again, and those pages are trusted if the whole gives a parity with the checksum that the footer has.
A CRC is blind to a change in bytes that their own CRC follows. That can hold for one page of a segment, which is checked against the stored parity as well.

**Cost.** A segment with damage beyond its parity is read once more in full.

**What failed.** If any other page is damaged too, this tells nothing about which pages are sound. [A spare file](segment-lost-whole.md) covers that.

**Test.** `index.TestASegmentOutlivesBothCopiesOfItsChecksums`.
