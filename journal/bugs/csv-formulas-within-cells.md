# A CSV had formulas within cells, and lost the spaces around names

**Found by** the check of the first fixes, and the independent tester of tables (tables-19).

**How it showed.** An export had `x;=1+1`, which a spreadsheet that splits at semicolons cuts before the formula. A property `"b "` came back as `b`.

**Cause.** Only the start of a cell was guarded, and every cell was trimmed.

**Fix.** `export` and the map page put an apostrophe after a semicolon, tab or line break that a sign follows. In JSON cells they escape the semicolon. `import` removes those guards only under our own headers, so that no other file's derived ids change. The quoted names of either keep their spaces.

**Cost.** Other programs see the apostrophe, as before each dash of a list on several lines. An earlier export whose text had `;'=` loses that apostrophe. No spreadsheet program was run.

**Test.** `meaningtest.TestACSVHidesNoFormulaAndKeepsTheSpacesOfNames`, `meaningtest.TestATableThatTheMapSavedKeepsTheSpacesOfNames`, `spreadsheet.FuzzCellsReadBack`, and the partial save of `page.test.js`.

**What was rejected.** Quoting such cells: a quote counts only at the start of what the spreadsheet takes for a cell.
