# A mirror of 0.3.0 served hidden records

**Found by** the independent tester of leads (suspects-9).

**How it showed.** With the node upgraded first, about half of the searches with no token returned its stored `own` record.

**Cause.** Only new writes were checked against the mirror's release. The pledge went on naming the mirror.

**Fix.** No pledge names a mirror that has connected as 0.3.0 while the store has a record with a visibility or an embargo. The node logs that.

**Cost.** Such a mirror answers for nothing until it is upgraded. Planners still ask it until they have the new pledge.

**Test.** `witness.TestNoPledgeKeepsAMirrorThatWouldShowHiddenRecords`.
