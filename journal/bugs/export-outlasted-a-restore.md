# An export outlasted a restore, with lost records in it

**Found by** the independent tester of exports and connectors (ports-2).

**How it showed.** Pages saw a write and a delete. The archive then went back to a backup from before those, and `--resume` exited with 0. The file had a record that was gone, and lacked one that was there.

**Cause.** Only the cursor from before the first page was checked. An archive refuses just those cursors that had come past what is left.

**Fix.** An export reads the changes between its pages too, and notes in the spool which pages each cursor follows. A resume drops the pages that none follows, and checks the last cursor of each earlier run.

**Cost.** The readings ask every member, for about a tenth of one stream's time. A resume fetches the last pages again, and reads the changes once for each earlier run.

**Not taken.** A cursor at the end of each run misses a kill, and a node that dies. One after each page would ask 1,000 members for each 1,000 records. If `accept-loss` ended all earlier cursors, every follower and forward would start over, though most had lost nothing.

**What remains.** One run can wait out a restore. It misses the loss if all the lost writes came after its last reading, which is from 0.1 to 30 s old. A cure needs a count of each archive's losses in the protocol.
By reading, the map's Save all has the first gap whole: it checks only the cursor from before its first page. No test shows that.

**Tests.** `exporter.TestAnExportStartsOverIfAWriteThatItsPagesSawIsLost` and `TestAResumedExportFetchesAgainOnlyThePagesThatNoCursorFollowed`. `TestKnownWriteThatIsSeenAndLostBetweenTwoReadingsOfTheChanges` has what remains.
