# Some cells of workbooks were misread

**Found by** the independent testers of the clients and of the leads (clients-14, leads-17).

**How it showed.** Formulas that had never been calculated put records at 0,0, under manual calculation and in an array. An escaped pair of surrogates became two U+FFFD.
A month under a built-in East Asian format became its first day.

**Cause.** Only `fullCalcOnLoad` marked results as pending, and only the first cell of an array counted as a formula. Each escape was converted alone. All East Asian formats counted as days.

**Fix.** `calcOnSave` and `calcCompleted` count too, and so does the range of an array. Halves are joined. A format that shows a month in some language is a month's, unless a cell of that style has another day.

**Cost.** A sheet with such a style, and both firsts and other days, is converted twice. If all its dates are firsts that were meant as days, each is found by its whole month.

**Test.** `TestTheWaysThatProgramsSpellASheet`, `TestAFormulaWithNoResultIsAFault` and `TestEveryRowOfAnArrayWithNoResultIsAFault`, in `spreadsheet`.
