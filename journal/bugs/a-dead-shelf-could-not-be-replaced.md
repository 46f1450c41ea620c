# One of two shelves could not be replaced at its address

**Found by** the independent tester of shelves (shelves-9).

**How it showed.** `shelf add` said "retire that first", and `shelf retire` said "add another first".

**Cause.** `retire` counted a dead shelf as one that the archive needs.

**Fix.** It takes a shelf that does not answer under its key. The commands also know the shelves that only the log has.

**Cost.** None.

**Test.** `remedies.TestADeadShelfOfTwoIsReplacedAtItsAddress`.
