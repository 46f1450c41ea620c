# A cursor of `/changes` served a reader who saw less

**Found by** the independent tester of suspects (suspects-5).

**How it showed.** One run of `watch` with no token, or at another member, moved the cursor past hidden changes for good.

**Cause.** A cursor did not say what its reader saw.

**Fix.** It now says so: public records, those for members, or also one archive's own. Any other reader gets a 400.

**Cost.** Up to 17 more characters. A node of 0.4.0 reads the cursor, and drops the mark.

**Test.** `sourcetest.TestACursorServesOnlyAReaderWhoSeesTheSame`.

**Not built:** a second version of the cursor, which members of 0.4.0 would refuse during an upgrade.
