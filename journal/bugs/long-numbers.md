# Large whole numbers tied in orders, and long strings were no numbers

**Found by** the check of recorded histories (K140), and the independent tester of meaning (meaning-7).

**How it showed.** `-serial` gave three numbers below 2⁶⁴ in the order of their ids. Stats rounded some numbers down, and others to the nearest float. `depth > 10` missed the string of 12.34 with 50 digits.

**Cause.** A rank has 64 bits, which the floats and times fill. `spellsNumber` stopped at 40 characters.

**Fix.** A position has a second key, `Rest`, which is sent only where it is not 0. Stats take the nearest float. A string of any length is a number if a float can hold it.

- A column of 0.4.0 is passed over only if it has such a string, until it is rebuilt.
- In a census of 0.4.0, a property with strings may have any number. A new census writes its version in two bytes. That release reads this mark and drops it in a union, where it would have kept a flag.
- An ask is `Strict` if the member's manifest shows strings or large numbers in a property that matters (`manifest.Misreading`). Only then does 0.4.0 refuse it.

**Cost.** Each segment is rebuilt once, in the background. Such members of 0.4.0 are missing as `unsupported`. One that has just written its first such value is asked as before, until its next manifest.

**Test.** `meaningtest.TestWholeNumbersAreInTheirExactOrderAcrossArchivesShelvesAndPages`, `index.TestRadicalsAndLongStringsAreFoundInSegmentsOfTheLastRelease`, `property.TestACensusOfTheLastReleaseRulesOutNoNumberBesideAString`, `manifest.TestTheLastReleaseIsRefusedOnlyWhereItMightMisread`.

**What was rejected.** A new version of the census: nodes of 0.4.0 would have given GDAL no columns for upgraded archives. A new reading for the whole query: every numeric filter would have failed during an upgrade.
