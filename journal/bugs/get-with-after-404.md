# A GET with an earlier `after` token gave 404 for an acknowledged record

**Found by** the independent tester of the running cluster (history-4).

**How it showed.** `GET /collections/A/items/ID?after=TOKEN` at another node gave 404 just after that record's 201, 99 times in 100, if the token was of an earlier write to A.
Without `after` it found the record. With A's node killed, the 404 lasted 15 s.

**Cause.** A GET adds a token with no incarnation, which means "ask this archive whatever its manifest says". The planner noted that only as an empty list of writes.
One real token filled the list, the manifest covered that write, and the archive was ruled out by a manifest that was a second old.

**Fix.** What a search must see of a member is now a `watch`: its writes, and a flag for everything else. No other token clears the flag.
The token with no incarnation stays, since `export --archive` of released builds sends it.

**Cost.** None.

**Test.** `planner.TestATokenForAllWritesHoldsBesideOthers`.
