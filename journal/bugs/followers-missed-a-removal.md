# Followers of `/changes` missed a member's removal

**Found by** the independent testers of seeds and of suspects (seeds-10, suspects-17, K136).

**How it showed.** A copy kept a removed member's records. The removed node itself gave the same page without end.

**Cause.** The planner looked only at present members, and a removed node took every request for a search.

**Fix.** A cursor with a place in a removed member gets a 410 that names it. A removed node answers for its own changes from its disk, on the terms on which it answers an export.

**Cost.** `watch` stops once at each removal, unless it has `--skip-forgotten`.

**Test.** `sourcetest.TestFollowersLearnOfARemoval`.
