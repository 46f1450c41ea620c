# A datum or a longer label in an upper row was passed over

**Found by** the independent tester of the fixes to headers and the map (sheets-3).

**How it showed.** Under `West (WGS84)`, `Position (degrees west)` or `Position (NAD27)`, 76.3 was stored as east in WGS 84.

**Cause.** A label had its own short list of words, datums were not sought, and one cell such as `10 m` ruled the row out.

**Fix.** A label is read with the words and the rules of a coordinate's header. The table is refused if it turns the degrees or names another datum.

**Test.** `importer.TestTheUpperRowOfAHeaderIsNotPassedOver`.

**What is left.** A label with an unknown word, as in `West of the meridian`, passes for a title such as `West of the pier`. `importer.TestKnownWordsInAColumnsNameThatArePassedOver` has it.
