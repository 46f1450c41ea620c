# A mended segment lost its records' places in the log

**Found by** damaging the disks of real nodes (cache-1, cache-2, hunches-20).

**How it showed.** After "nothing was lost", `/changes` skipped 15,360 of 100,000 records, and other members ruled them out.

**Cause.** A doc whose sequence cannot be read gets the newest of its segment. Both mends of a head made their own `index.Part`, and left that out, so such docs got 0 and passed for old ones.

**Fix.** Both pass it, as does the mend of a staged write. `Mend` refuses a part that has sequences and no default, damaged or not, so a caller that forgets fails every test.

**Cost.** A follower may get those records twice. A segment that 0.6.0 has mended stays as it is: its followers must start over.

**Test.** `store.TestAMendedSegmentKeepsItsRecordsPlacesInTheLog`, for `/changes` and the word filter, while running and at a start.
