# Wrong places were stored in silence

**Found by** the independent tester of the clients (clients-6, -10), and known before for headers that are not understood (K14).

**How it showed.** A column named `quadrant` moved points to other hemispheres, even in an export. `ED1950` and `GCS_North_American_1927` passed for WGS 84. A box or a pair ignored "degrees west".
And 351.5 under `lon (degrees_east)` was refused.

**Cause.** Any column with N and S and a vaguely fitting name gave hemispheres. Systems were checked against a list of wrong ones. Boxes and pairs built their axes without reading the header.

**Fix.** A column gives hemispheres only if its name ties it to the coordinate, and one that may is a question (`hemispheres.go`). A system, and whatever stands in the brackets of a coordinate's header,
must be known to be right (`systems.go`). Every axis reads its header with `readHeader`. An exported table's position is in its fixed columns alone.

**Cost.** A right system under a name that we do not know needs `--assume-wgs84`, and so does a word for degrees in a language that is not listed, as French at first was not. Free prose above the header is still checked against a list of wrong names, since most of its words name no system.

**Test.** `importer.TestPositionsThatHaveTwoReadingsAreNotGuessed`.
