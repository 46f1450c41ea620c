# A long write to a mirror behind a slow link could never be acknowledged

**Found by** the independent tester of membership (members-5).

**How it showed.** A lone node gave a 503 after 3 s for every attempt at a bulk of 2.4 MB, and stored it each time.

**Cause.** A long write waited on only while the witnesses were in touch, even when it was waiting for the mirror.

**Fix.** It waits up to a minute for a mirror whose link is alive, and then for the witnesses as before. A write of 256 KiB counts as long, however few its records.

**Cost.** If a mirror runs but its disk hangs, such a write gets its 503 after a minute.

**Test.** `TestALoneNodeWaitsForAMirrorBehindASlowLink`.
