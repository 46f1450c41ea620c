# A list of two codes could be loaded only as a number

**Found by** the check of the first fixes.

**How it showed.** `import` asked whether `101,102` is 101.102 or 101102, even under `tags` or `--keywords`.

**Cause.** The column is kept as a property too, and that copy was read like any other.

**Fix.** A doubtful number stays text in a column that gives the title, the description or tags. The question names those flags.

**Test.** `importer.TestAColumnOfTagsOrTextIsNoDoubtfulNumber`.
