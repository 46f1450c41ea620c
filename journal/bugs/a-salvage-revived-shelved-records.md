# A salvage revived shelved records

**Found by** the independent testers of shelves and of earlier leads (shelves-6, suspects-15).

**How it showed.** After `accept-loss` of one damaged write, an id was there twice, or was back after a delete that the log had whole.

**Cause.** Only the lost entry named the shelved doc that it killed. The salvage sought later ids in the head alone.

**Fix.** It seeks them on the shelves too. The catalogue is also saved when shelves drop files, so that a lost entry of a merge does not bring back a table that names those.

**Cost.** After such damage, `accept-loss` needs the shelves. It gives up, and names, a segment that may have such an id and that every shelf in use denies having.

**Test.** `shelver.TestALostWriteRevivesNoShelvedRecordThatWasWrittenAgain`.
