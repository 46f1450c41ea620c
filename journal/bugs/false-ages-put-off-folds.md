# False ages put off a neighbour's folds

**Found by** the independent tester of faulty members, as a lead. We then reproduced it.

**How it showed.** A relay pushed one beat 32 times with an age of an hour. Its neighbour then took news to need 75 minutes to spread, and would have waited that long before it used a new fold.

**Cause.** Such a push was refused as suspect, but its age had already gone into the estimate.

**Fix.** Only a push that is not suspect counts.

**Two other leads were no bugs.** An owner that names every member as its witness costs each one ward, whose changes are paced like any other. A buggy mirror's messages count only as inquiries and answers, and it gets a lease only for its own archive, so it spoils no other.

**Test.** `gossip.TestFalseAgesPutOffNoFold`, and `witness/faulty_test.go`.
