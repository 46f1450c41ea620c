# A sync that was overtaken undid the newer one's corrections

**Found by** the independent tester of imports and sources (rows-7).

**How it showed.** A slow sync put back a value that a later one had corrected. Both exited with 0.

**Cause.** A sync looked for newer imports only before it deleted.

**Fix.** Every sync asks before its first write, and looks again at each batch. Once it is overtaken it still adds records, but stops at the first that it would replace. Refusing the whole load would starve a job whose runs always overlap.

**Cost.** One more request for each sync.

**What remains.** An import from another machine is not seen if it comes after the question. A plain import does not ask.

**Test.** `sourcetest.TestAnOvertakenSyncUndoesNoCorrection`.

**Expected to fail.** `sourcetest.TestKnownSyncThatUndoesAnotherMachinesLaterImport`.
