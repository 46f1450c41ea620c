# A snapshot brought `accept-loss` back, and gave up later writes unasked

**Found by** the second independent tester of the operator's tools (tools-1).

**How it showed.** A folder was copied between `accept-loss` and the next start. Restored much later, it was ready at once, without the writes and deletes since.

**Cause.** The request was bound to nothing, so it waived whatever the witnesses showed.

**Fix.** It names the last incarnation that the mark knows of or the clock allows, and the next start takes a higher one. It waives no write, rival or pledge beyond that, and none at all in a copy of the folder.

**Cost.** If the mark is lost too and the node's incarnation was ahead of the clock, the node starts, shows the loss, and needs `accept-loss` again. So does a request that an earlier release left.

**Test.** The story `disk-snapshot-holds-accept-loss`.
