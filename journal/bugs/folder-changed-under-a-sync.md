# A sync deleted the records of photographs that were in their folder

**Found by** the independent testers of imports (rows-3) and of known bugs (hunches-12, K314), on the real program.

**How it showed.** A copy was still putting the photographs back, or a subfolder had become a link. The sync deleted their records, and exited with 0.

**Cause.** A folder passed for a pipe, which cannot change, and a link counted as some other file.

**Fix.** A folder is [looked at again](../one-reading.md) as a file is. A link to a folder, or to nothing, is a bad row, and no delete is made while the source has records under it.

**Cost.** A few more listings. A folder with such a link gives exit code 1 until the link is removed or its name begins with a dot.

**Test.** `sourcetest.TestAnImportActsOnOneWholeReading`.
