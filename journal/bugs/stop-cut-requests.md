# SIGTERM cut off requests in progress

**Found by** the independent tester of the operator's tools (tools-9).

**How it showed.** A delete that the node itself held for 13 s, and an upload that arrived steadily over 14 s, were cut off after 11 s with no reply.

**Cause.** The node waited only as long as the longest search.

**Fix.** It waits as long as any request sends or receives, or is a write that waits for the node. It gives up after 11 s without either, or when the longest upload would have ended.

**Cost.** A stop may take up to 17 minutes while a client keeps sending.

**Test.** `api.TestAStoppingNodeWaitsForRequestsThatGetSomewhereAndNoOthers`.
