# An import's exit code hid what it had not done

**Found by** the independent tester of the HTTP clients (http-1 and 11).

**How it showed.** A sync whose node restarted kept 8,000 vanished rows, and exited with 0. Several files, of which one failed and one was a page, exited with 3.

**Cause.** Records that the node would not delete were only a note. Of joined errors, the mildest chose the code.

**Fix.** Both exit with 1. A followed source fails likewise, and so reads again soon.

**Cost.** Such a sync must be run again. Listing the records anew would delete those that really were written meanwhile.

**Test.** `exit_test.go` in `sourcetest`.
