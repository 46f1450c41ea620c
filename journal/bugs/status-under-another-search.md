# The map showed a save's status under another search, or none

**Found by** the independent tester of the map (map-4 to 9).

**How it showed.** "The file is partial" stood under a complete answer, and a failed save left no trace. An open password prompt was called a silent node, and a cancelled one ended on JSON. Popups and records lay out of reach, and a damaged link had no way out.

**Cause.** The status was text on the page, which belonged to no search. The timer, the map's bounds and its padding took no account of prompts, popups and buttons.

**Fix.** A save knows its search and its state, and the status is drawn from those. A changed form is not saved. A late request first asks, with no password, whether the node wants one. The bounds are lifted while a popup is open.

**Cost.** A frozen node is reported 3 s later.

**Test.** Six scenarios in `page.test.js`, from "a save's status names its search" on.
