# `watch` took an empty command, and did not wait for a node's places

**Found by** the independent tester of `watch` and web addresses.

**How it showed.** `--exec ""`, as from an unset variable, printed the changes and moved the cursor. With a saved place and `--place`, `watch` exited with 1 if the node was down at its start.

**Cause.** The empty command passed for none. The place was looked up before the loop that waits.

**Fix.** An empty command is refused. The search is built within that loop.

**Cost.** None.

**Test.** `TestWatchWithASavedPlaceWaitsForTheNodesPlaces`, and the table in `usage_test.go`.
