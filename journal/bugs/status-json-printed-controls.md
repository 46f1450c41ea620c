# `status --json` printed a row's control characters

**Found by** the independent tester of chains of clients (chains-17).

**How it showed.** U+009B and U+202E in a bad row's id reached the terminal.

**Cause.** Its JSON did not pass through `printableJSON`.

**Fix.** It does.

**Cost.** None.

**Test.** `sourcetest.TestStatusAsJSONHasNoControlsOfABadRow`.
