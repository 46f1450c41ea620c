# The undo of a sync left a record public

**Found by** the independent tester of chains of clients (chains-19).

**How it showed.** A wrong file published a record, and the saved copy lacked it.

**Cause.** A sync saves what `keep` holds back, which let any change of visibility through.

**Fix.** A sync also holds back, and saves, a record whose own value would become laxer.

**Cost.** Such records are written in a second request.

**Test.** `sourcetest.TestHidingFollowsARow`.
