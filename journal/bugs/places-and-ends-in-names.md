# A city or a rare word for an end in a column's name was passed over

**Found by** earlier testers (K123), and the check of the first fixes.

**How it showed.** `date_time_jakarta` was read as UTC, and `Bogota_lat` as WGS 84. `date_de_fin` beside `date` was only a property. But `date et heure` was refused, as Eastern Time.

**Cause.** Only listed words counted, each without its neighbours.

**Fix.** A word for which the database of zones has a zone is a question, unless something else gives the zone or the datum. So are later dates whose name is only a rarer word for an end. `et` between a date and an hour is no zone.

**Cost.** `Sydney_lat` needs `--assume-wgs84`.

**Test.** `importer.TestAPlaceInAColumnsNameIsAQuestion`, `TestAnEndThatIsNamedInOtherWordsIsAQuestion` and `TestTheFrenchAndIsNoZone`.

**What has no cure.** Each of these has an ordinary twin with the same values, so a question would refuse that too. `importer.TestKnownWordsInAColumnsNameThatArePassedOver` has them.

| Misread | Its twin |
| --- | --- |
| `Cape_lat`, in the datum of that name | `nest_lat` |
| `date_time_ship`, in a ship's zone | `date_time_haul` |
| `recovered`, an end beside `date` | `analysed` |
| Times of day that a program has put on the day of their export | One day's log |
