# Writes to one record waited for their 503 in turn

**Found by** the independent tester of the running cluster (history-5).

**How it showed.** With the witnesses away, ten writes of one record were refused after 3, 6, 9 and up to 29 s.

**Cause.** Each counted its 3 s from when its turn came.

**Fix.** If a write has waited in vain while another stood in line, the other counts its time in line. After a line with nothing wrong, as behind a long bulk, it has its whole wait.

**Cost.** A write whose turn comes just as the witnesses return may be refused, where it would have passed.

**Test.** `node.TestWritesThatStoodInLineDoNotEachWaitForTheWitnessesAnew`.
