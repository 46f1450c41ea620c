# A bulk waited a minute at a machine that had lost the lead

**Found by** the independent tester of the core (core-11).

**How it showed.** It was being read at the mirror as the node took the lead back, and got its 503 after 60 s.

**Cause.** That the other machine leads counted as a refusal that passes, for which a long write waits a minute.

**Fix.** A long write waits for that only as long as a short one, 3 s. Ending it at once failed three stories: a leader that has just died still seems to be heard.

**Cost.** The client must send it again, as before.

**Test.** `TestABulkDoesNotWaitForALeadThatHasPassed` in `recipes`.
