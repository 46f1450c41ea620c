# A page token skipped records at a node of 0.4.0

**Found by** the independent tester of numbers (numbers-2).

**How it showed.** Pages by numbers near 2⁶⁰ began at an upgraded node and went on at one of 0.4.0. Three of five records never came.

**Cause.** A token left out a [rest](long-numbers.md) of 0, so 0.4.0 took it. That record has the same position there, but the others of its rank do not.

**Fix.** The rest is written for any number from 2⁵³ in size, so 0.4.0 refuses the token.

**Cost.** Such a search has to go on at an upgraded node.

**Test.** `query.TestATokenAmongNumbersThatTheLastReleaseTiesIsRefusedThere`.
