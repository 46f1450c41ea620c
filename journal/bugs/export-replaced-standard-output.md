# An export replaced the file behind standard output

**Found by** the tester of the fixes to files. No release had it: it came when `export -o` began to follow links.

**How it showed.** `export -o /dev/fd/1 >> all.ndjson` lost the file's earlier lines, and exited with 0.

**Cause.** The link was followed to the real file, and a new one was renamed over it.

**Fix.** An output that is the file behind standard output is refused.

**Cost.** None.

**Test.** `TestAnExportDoesNotReplaceTheFileBehindStandardOutput`.
