# A mirror that led after a restart of all dropped the archive's licence

**Found by** a review of the design (review-5).

**How it showed.** A complete export had neither licence nor credit in its receipt.

**Cause.** The mirror copied the description from its node's last manifest, which no running member had.

**Fix.** The node ships the description at the start of each session, and the mirror stores it.

**Cost.** One small file.

**Test.** `recipes.TestAMirrorThatLeadsAfterARestartOfAllKeepsTheCredit`.
