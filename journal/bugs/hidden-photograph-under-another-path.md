# A hidden photograph was published under another path

**Found** in [a trial](../trial-of-pictures-and-followers.md).

**It showed** when `survey/nests` was imported with `--visibility own`, and then `survey` with no flag. Every picture and position was public, and the exit code was 0.

**Cause.** A new source is compared with hidden ones by its ids. A photograph's id is its path within the folder that was named.

**Fix.** A folder is refused if a new photograph has the thumbnail of one that another source hides, until a flag says who may see it.
Each import of a folder now lists the ids of the archive's hidden records, and fetches other sources' hidden photographs, at up to 27 KB each. That was not timed.

**What remains.** An edited or re-encoded picture has another thumbnail. Hiding a subfolder hides no record that a folder above it has already made.

**Test.** `findtest.TestAHiddenPhotographIsNotPublishedUnderAnotherPath`.
