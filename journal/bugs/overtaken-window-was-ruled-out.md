# A last page of `/changes` left an old record in a copy

**Found by** the simulation: seed 21 of `TestFollowing`.

**How it showed.** After a page with no more, a copy had a record that was replaced 2 s before that page's `as_of`. A later request would have mended it.

**Cause.** A window is read from the archive's present records. So it leaves out one that is replaced or deleted after the window's end and before its page. The next window has it, and the reply said `more`.
But the cursor kept only the window's end. A planner that had yet to hear of the later write held a manifest that ended there too, and ruled the archive out as unchanged.

**Fix.** Such a place keeps an empty open window, `changes.Overtaken`. Planners of every release ask an archive that has one. It also covers archives that run 0.4.0, but not pages that a planner of 0.4.0 makes.

**Cost.** About 27 characters of the cursor for each such archive, until it is next read. Past 16 of them, the next page begins with the archive that was just read, so that the cursor stays short.

**What failed.** Two ways were dropped on reading. Opening the next window at once would never give a last page beside a busy archive. A bit for each place would be shorter, but changes the cursor's format.

**Test.** `sim.TestARecordThatIsReplacedWhileItsWindowIsReadIsNotSkipped` and `sim.TestACursorStaysShortWhileEveryArchiveOutrunsItsWindow`.
