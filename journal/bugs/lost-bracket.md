# A lost bracket cost the rest of a file, or made a record of a part

**Found by** us, in settling the manual against the contract, which says that unreadable rows are listed and the rest load.

**How it showed.** After a feature that lacked a closing bracket, no later one loaded. After one that lacked an opening brace, its `properties` were stored as a record of their own.

**Cause.** The scanner only counted brackets, and took any object in the list for a record.

**Fix.** It knows which brackets are open. An object where a name is due begins the next feature, a brace closes the lists inside it, and an object after a name is no record (`brackets.go`). Valid JSON has none of these.

**Cost.** After a lost bracket only Features are taken, so a list of other objects still loses its rest.

**What failed.** Without that rule, the tester of the fixes to files showed the objects inside a broken feature loading as records, over others.

**Test.** `importer.TestALostBracketCostsOneFeature`.
