# A boat forgot a refused record if the link dropped as it offered that again

**Found by** the independent tester of the fixes to followers (cursors-4).

**How it showed.** The shore deleted its own record to make room. The next `forward` said that the record stays deleted, and exited with 0.

**Cause.** The offer had begun a batch. The shore cannot tell a delete that makes room from one that follows the record's arrival in that batch.

**Fix.** A refused change is first sent as a dry run, which begins no batch. Only those that the shore would take go into one.

**Cost.** A record that has become acceptable is sent twice. A shore of 0.4.0 knows no dry run, and keeps the bug.

**Test.** `sourcetest.TestARefusedRecordOutlastsAnOfferThatIsCutShort`.

**What would not do.** Keeping every overtaken offer refused brings back a record that the shore took and then deleted, if the reply was lost.
