# Hiding a source missed the records of its bad rows

**Found by** the independent tester of feeds (feeds-26).

**How it showed.** A followed source was made `own`. One row had lost its date, and its record stayed public.

**Cause.** The setting went only to the rows that were sent.

**Fix.** An import or a read first calls `/restrict` until no stored record of the source has a laxer setting. A laxer setting still goes only to the rows that are sent.

**Cost.** Two searches before each such import, which need the shelves. The command refuses to hide a source at a node of 0.4.0.

**Test.** `hiddentest.TestAWishToHideIsObeyedOrRefused`.
