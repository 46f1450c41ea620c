# LibreOffice's early dates were a day late

**Found by** the independent tester of the clients and queries.

**How it showed.** 1900-01-01 in a workbook of LibreOffice was stored as 1900-01-02, and 1492-10-12 as 1492-10-21.

**Cause.** Excel counts a 29 February 1900, and LibreOffice does not. LibreOffice shows Julian dates before 1582.

**Fix.** A workbook that names LibreOffice as its writer is read by its rules.

**Cost.** Such a row with no id gets a new id, so its old record stays until a sync.

**Test.** `importer.TestLibreOfficeCountsEarlyDaysItsOwnWay`.
