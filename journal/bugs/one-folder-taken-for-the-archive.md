# Commands took one machine's folder for the archive

**Found by** the independent testers of pairs, of clients' records and of the operator's tools, and a review (pairs-6, record-5, tools-4 and 14, review-4).

**How it showed.** An export of a stopped or removed node lacked its mirror's writes, had deleted records, and exited with 0. A purge of a stopped node wrote a format that its mirror could not read. A pair that had left could not be purged.

**Cause.** Each command opened a folder in its own way, and most knew nothing of the other machine.

**Fix.** `openFolder` opens a node's or a mirror's folder, and `standing` says whether it is current, may lag or is behind. A removed node exports only once its mirror has said that it has left the register, and has no later entry. After a removal, `purge` takes the log as it stands.

**Cost.** `export --dir` of either machine of a pair always exits with 3.

**Test.** `TestLeavingWhileTheMirrorLeads`, `TestLeavingAndExporting` and `TestPurgingAfterLeaving` in `testing/recipes`.
