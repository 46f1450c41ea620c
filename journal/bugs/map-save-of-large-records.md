# A save lost an archive of large records, or ended in silence

**Found by** the independent tester of the map page (map-4 and map-12).

**How it showed.** Saving 1,005 records, of which 1,000 had 145 KB, gave 5 and a partial file. Pressing Next during a save gave neither a file nor a message.

**Cause.** Every page asked for 1,000 records, which is over the limit for one archive. The save shared the list's signal.

**Fix.** As in `export`, a page that newly lacks an archive is asked for again with fewer records. A save runs to its end, whatever is searched meanwhile.

**Cost.** With an archive that hangs, a save can first wait for three deadlines.

**Test.** In Chromium, `page.test.js`: "a save asks for fewer records when a page is too large, and outlasts a turn of the page".
