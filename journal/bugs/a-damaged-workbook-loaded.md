# A damaged workbook loaded

**Found by** the independent tester of clients and connectors (http-2).

**How it showed.** One wrong bit in the styles moved a stored record from west to east, with exit code 0.

**Cause.** A zip's checksum is tested at the end of a part, and the XML decoder stopped before that.

**Fix.** `readPart` reads every part to its end.

**Cost.** None.

**Test.** `TestAPartThatFailsItsChecksumIsRefused`.
