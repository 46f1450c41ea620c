# `watch` never told of a record that went after a failed batch

**Found by** the independent tester of `watch` and web addresses (urls-3). Release 0.4.0 did not have it.

**How it showed.** The command of `watch --from-start --exec` stored its batch and then failed. One of those records was deleted before the next try, which named it neither way. The copy kept it for good.

**Cause.** An archive's first page names no earlier deletes, since a reader that has had nothing must not learn those ids. But this reader had had the page, and then used the same cursor again.

**Fix.** Before a batch is delivered, the state names its records as unconfirmed. One that has not come again, by the last page that covers its archive, is given as deleted.

**Not built.** Keeping the batch and sending it again would send deleted records, and put hidden ones on disk.

**Cost.** One more write of the state for each batch. If the next try goes to a node whose manifests lag, a record can be given as deleted and then as written.

**What remains.** A program of one's own that applies a first page and asks for it again must do the same. The manual says so.

**Test.** `TestWatchTellsOfARecordThatWentAfterItsCommandFailed`.
