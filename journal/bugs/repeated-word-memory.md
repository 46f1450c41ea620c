# One search of 6 KB took gigabytes at the member that was asked

**Found by** the independent tester of the HTTP port (port-8).

**How it showed.** A search that named one word 1,000 times took an archive with four records of a million uses of it past 3 GB.

**Cause.** Each mention of a word has a cursor, and each cursor copied its block of postings, with all the positions.

**Fix.** The cursors of one search share a copy of any block of 16 KiB or more, which lasts while one of them is at it. That also covers repeats inside phrases and alternatives.
The same search takes 38 MiB.

**Cost.** A long block is allocated anew, where a cursor's buffer was used again.

**Test.** `index.TestAWordThatASearchRepeatsIsReadOnce`.
