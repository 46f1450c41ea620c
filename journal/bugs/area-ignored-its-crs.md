# `--area` ignored its file's `crs`

**Found by** the independent tester of the map and of files (desk-10).

**How it showed.** With an area in the Tokyo datum, `delete --area` deleted a record outside it.

**Cause.** Only the importer looked at `crs`.

**Fix.** `--area`, `--places` and the node's `/places` refuse what the importer would.

**Cost.** Such a file must be converted.

**Test.** `sourcetest.TestAnAreaInAnotherDatumIsRefused`.
