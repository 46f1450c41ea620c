# A purged record's property names stayed in plain text

**Found by** the independent tester of the operator's tools (tools-6). The independent tester of the API and the commands found it too (api-4).

**How it showed.** Long after the purge, every member's `/queryables` had the name, and so had the witnesses' logs.

**Cause.** A manifest narrows only when enough has been deleted, and a witness only appends to its log.

**Fix.** The end of a purge makes the node build its outline anew. A witness is sent a manifest that has dropped a name at the next watch, and then writes its log afresh.

**Cost.** One new version of the manifest for each purge. A witness that is off keeps the name until it hears from the node.

**Test.** `TestATakedownLeavesNoTraceInAnyMembersFiles`.
