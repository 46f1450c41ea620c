# A sync followed a file that had lost its last one or two rows

**Found by** the review of known bugs (K117, K118).

**How it showed.** A saved table was cut before its last row. `--sync` deleted that record, and exited with 0.

**Cause.** Two rows were allowed to vanish with no proof, since removing the last entry is an ordinary edit.

**Fix.** The allowance is gone. A saved file is treated as a pipe or a web address is.

**Cost.** Removing the last row of a table needs `--whole`. So does any removal from a table that was also sorted anew, or whose order was never noted.

**What stays open.** A cut that takes only rows which had moved to the end gives the same bytes as their removal from where they stood.
Refusing it would need `--whole` for every delete by a table, and so refuse the ordinary use.

**Tests.** `TestASyncDeletesEvenOneLastRowOnlyIfTheFileIsWhole`. `TestKnownLimitsOfImports` has what stays open.
