# What a server said of its values was lost

**Found by** the independent tester of followed sources (feeds-16, 17, 22), and the tester of suspected bugs (suspects-16).

**How it showed.** ERDDAP's text kept its escapes, EPSG:4326 positions were swapped, `infinity` gained a `Z`, and relative assets led to the node.

**Cause.** Only the bytes of a reply reached the importer.

**Fix.** The download undoes ERDDAP's escapes, and keeps `Content-Crs` and each page's address. Only a finite time gets a `Z`.

**Cost.** An ERDDAP row with escapes and no id gets a new one.

**Test.** `values_test.go` in `files/remote`, `TestRelativeLinksLeadWhereTheyDidFromTheirPage`, and `.ci/sources`.
