# Admitting the next mirror stopped writes

**Found by** the independent tester of hosted mirrors (hosts-4, hosts-4b).

**How it showed.** Between `admit-mirror` and `mirror use`, every write got a 503 if the old mirror was gone, or could be reached only through a relay.

**Cause.** The node closed its register as soon as the roster lacked its mirror. An unpaired node needs its mirror for each write.

**Fix.** It closes the register only once that mirror has a straight link, or has left its settings. Until then the witnesses hold the writes, as for any mirror that is away.
Dropping the mirror unasked was rejected: a steward's step would then leave acknowledged writes on one disk.

**Cost.** Writes meanwhile have the limits of a pair with one machine away. An old mirror that goes away after the register has closed still stops them until `mirror use`.

**Test.** `recipes.TestWritesGoOnWhileAMirrorThatIsGoneIsReplaced`, `recipes.TestAReplacedMirrorThatComesBackStoresWhatItMissed`, `recipes.TestWritesGoOnWhileARelayedMirrorIsReplaced`.
