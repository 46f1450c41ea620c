# A purge at a sound pair waited for a write

**Found by** the independent tester of interrupted commands (cuts-5).

**How it showed.** A record was deleted. Then the archive was sealed, another member was removed, or the alliance was upgraded. With no write since, `purge` failed after two minutes, and said to drop the mirror. The record stayed in the log.

**Cause.** The floor stays below the setups that follow the last write, and a log goes only once the floor has passed all of it.

**Fix.** If only shown setups keep a log that must be replaced, the store writes them again at the start of the new log. That serves a mirror, a stopped node and a damaged log too. A replay already takes an entry twice, so no format changes.

**Cost.** One more frame and one more patrol for such a purge.

**Not built.** An empty write would make every backup old, and a mirror cannot make one.

**Tests.** `store.TestAPurgeKeepsTheSetupsAboveTheFloorWhereverItIsCutShort`, `store.TestAPurgeKeepsASetupThatComesDuringIt`.
