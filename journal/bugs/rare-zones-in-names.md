# A rare zone or datum in a column's name was passed over

**Found by** earlier testers (K123).

**How it showed.** `date_time_wib` was read as UTC, and `Aratu_lat` as WGS 84.

**Cause.** Outside brackets and capitals, only listed words count.

**Fix.** The lists have more of the words that mean nothing else. [Places](places-and-ends-in-names.md) have a rule of their own.

**Cost.** Such a file needs `--timezone`, or converting.

**Test.** `importer.TestARareZoneOrDatumInAColumnsNameIsAQuestion`.

**What was rejected.** Asking about any unknown word, or any column of one day: that refuses `nest_lat`, `haul_time` and each daily log. The zones PKT, TRT and WGT: those also stand for packet, treatment and weight.
