# Beside 0.5.0, a thumbnail's address took the place of its picture

**Found by** the independent tester of upgrades (upgrade-4), with both programs. K315 is from the list of known bugs.

**How it showed.** A record was read at an upgraded member, and written back to its archive of 0.5.0. The picture was gone. The `export` and `forward` of 0.5.0 copied addresses too.

**Cause.** A node gave an address to every reader, whether or not the archive would put the picture back, or the reader could ask for it.

**Fix.** A picture that has arrived whole is served whole, unless its archive's manifest is of 0.6.0 or later. A mirror passes no address on to a leader that may be older.
Commands now name themselves in `User-Agent`, and a search that looks like an older command's gets pictures. A refusal was not possible for the first or the last: the write goes straight to the old node, and the old command looks like any search.

**Cost.** A reply with a whole picture lists the members once. `search` and `watch` of 0.6.0 print pictures in place of addresses.

**What remains.** A page that an upgraded mirror has answered has addresses. One of those is still stored if it is written straight to that mirror's node of 0.5.0.

**Test.** `TestAnAddressStandsForAPictureOnlyWhereThatCannotLoseIt`.
