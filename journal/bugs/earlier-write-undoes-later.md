# An earlier write undid a later, acknowledged one

**Found by** the independent testers of the running cluster, of storage and of the HTTP port (history-3, storage-5, port-1, port-3). K5 was known. The independent tester of the API and the commands showed it with an abandoned write over TLS (api-1).

**How it showed.** A slow upload that began during a pause, an abandoned bulk that was larger than its socket, and a write that waited in a pipeline each
overwrote a later write or brought a deleted record back. So did any write that began under 50 ms before the next, if its connection stayed open.

**Cause.** A request was dated by its socket's last packet, which may be its own last byte or part of another request. Dates within 50 ms counted as equal.

**Fix.** Each request has an earliest and a latest arrival, and neither is a guess. Each write first sweeps the sockets, and waits up to 100 ms for
requests that arrived before it. A write never goes second after one that is known to be later. [The order of writes](../write-order.md) has the design,
and what is left: two requests that arrive overlapping, within 50 ms in which the node did not look.

**Cost.** Sixteen clients that patch one record take about twice as long. A write may wait 100 ms for another request that has only begun to arrive. Of two writes
to one record that lay unread through a pause, the second gets a 503 on macOS, and on Linux if it came in several packets. For a minute after a write the node looks at its sockets every 20 ms.

**Test.** `api.TestAnUploadThatBeganDuringAPauseDoesNotUndoAWriteThatCameBeforeItsEnd`, `api.TestAWriteThatBeganJustBeforeAnotherDoesNotUndoIt`,
`api.TestAPipelinedWriteIsNotDatedByWhatFollowsIt`, `api.TestAWriteThatMayBeTheOlderDoesNotGoSecond`. The code for macOS was compiled, and not run.
