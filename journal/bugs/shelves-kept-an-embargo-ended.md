# Shelves kept an embargo ended for good

**Found by** the independent tester of seams (seams-5).

**How it showed.** A lone node's clock jumped a year ahead, and a load moved an embargoed record to the shelves. It stayed public once the clock was right.

**Cause.** A lone node's clock can be taken back, and shelves hide nothing.

**Fix.** A record that has had an embargo goes to a shelf only once another machine has confirmed the time.

**Cost.** A lone node keeps such records on its own disk.

**Considered, and left out.** Fetching them back when the clock is set. The shelves would have had their text meanwhile.

**Test.** `core.TestALoneNodeShelvesNoRecordByItsOwnClock`.
