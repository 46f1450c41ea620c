# `delete` removed a record that had been written again with the same content

**Found by** the independent tester who followed up leads (leads-18).

**How it showed.** Between the listing and the delete a record was deleted and inserted anew. The command removed it, and exited with 0.

**Cause.** `/delete` compared only the ETag, which is a hash of the content.

**Fix.** A listing gives each record a mark, `listed`, which the commands send back. For an hour after a listing the node notes which ids are written, up to a million.
If it no longer knows, as after a restart, it keeps the record unless the archive has had no write at all since the listing.

**Cost.** Up to 40 MiB. A `delete` or sync that spans a restart of a node which takes writes exits with 1, and must be run again. A client that does not send `listed` has only the ETag's protection.

**Test.** `api.TestADeleteKeepsARecordThatWasWrittenAgainAlike`.
