# The tests of the guides judged reads with the default deadline

**Found by** reading, in a search for tests that can fail by chance. No run has shown it.

**Cause.** `guidetest` and `hiddentest.TestNoCommandIgnoresOrPrintsAToken` wanted a complete answer from one `search` or `count` of 750 ms. A node whose core stands still is not promised to give that. A guide's two minutes also included the build of the program.

**Fix.** Those commands get the longest deadline, and the program is built first. The same output is judged.
