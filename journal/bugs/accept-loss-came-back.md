# A snapshot brought `accept-loss` back, and gave up later writes unasked

**Found by** the second independent tester of the operator's tools (tools-1).

**How it showed.** A folder was copied between `accept-loss` and the next start. Restored much later, it was ready at once, without the writes and deletes since.

**Cause.** The request was bound to nothing, so it waived whatever the witnesses showed.

**Fix.** It names the last incarnation that the mark knows of or the clock allows, and the next start takes a higher one. It waives no write, rival or pledge beyond that, and none at all in a copy of the folder.

**Cost.** If the mark is lost too and the node's incarnation was ahead of the clock, the node starts, shows the loss, and needs `accept-loss` again. So does a request that an earlier release left.

**Test.** The story `disk-snapshot-holds-accept-loss`.

## That cost was met in ordinary use

Each start takes a tick of 4 s, so 60 quick restarts ran minutes ahead of the clock. After the disk was then lost, `accept-loss` had no effect, and the node asked for it again.

Making each start wait for its tick would slow every quick restart by up to 4 s. Covering some slack beyond the clock only moves the limit, and puts the next process ahead too.
Instead a process that is ahead says by how much, in 20 bits of the nonce that its claim and its writes carry. The request covers any process that started before it was made, whatever its incarnation. Every later one takes a start tick after the request's, and hands that on through its lineage.

**Test.** The story `disk-lost-after-quick-restarts`.
