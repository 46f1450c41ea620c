# Commands that root ran spoilt another user's folder

**Found by** three independent testers (tools-9, review-8, flakes-2).

**How it showed.** After root had run `steward admit`, `forward`, or `serve` of a mirror or a shelf, the owner's commands failed with "permission denied".

**Cause.** Each command had to remember to refuse root, and the test knew only a node's key.

**Fix.** One test comes before every command with `--dir`, but for three that only read. A card in another user's folder counts as a copy, and is not bound.

**Cost.** None.

**Test.** `TestRootIsRefusedInEachKindOfFolderThatAnotherUserHasMade` in `cmd/tidewater`.
