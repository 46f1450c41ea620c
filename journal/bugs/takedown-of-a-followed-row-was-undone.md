# The takedown of a followed record was undone at the next read

**Found by** an independent tester who followed the manual (user-8).

**How it showed.** `delete` and `purge` exited with 0, and the record was public again within one read.

**Cause.** `delete` did not look at the sources of its matches.

**Fix.** A listing names the followed source that would bring a record back, and `delete` then refuses and says what to change. A record that the last read lacked but kept can still be deleted, as the manual asks. A list of ids to keep out was not chosen: a row's id can change, and the list would outlast a purge.

**Cost.** Eight bytes for each row during a full read. A `DELETE` through the API, and a file that a nightly job imports, are not covered.

**Test.** `sourcetest.TestADeleteThatTheNextReadWouldUndoIsRefused`.
