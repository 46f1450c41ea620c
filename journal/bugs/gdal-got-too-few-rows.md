# GDAL got too few rows, or none

**Found by** the independent testers of the clients and of the leads (clients-13, leads-24), and known before for `OR` and `NOT` (K13). The independent tester of the API and the commands showed it with times, which GDAL 3.13 cuts short when it sends them (api-2).

**How it showed.** `-where "id = '7'"` on `all` gave one of two records. `id = 'a' OR id = 'b'` and `NOT (a AND b)` gave too few, with exit code 0. One record with `"type": "Topology"` stopped the reading of its page.

**Cause.** GDAL turns `id =` into a request for one record if the first record of a layer has a string for its id, and the node answered that with the newest. It drops the part of an `AND` that it cannot send, even under `NOT`.
And it guesses the format of a page from its first 6,000 bytes.

**Fix.** GDAL is kept from all three paths (`api/gdal.go`). No names are listed for it, so it tests every condition itself. Its first record has the id among the properties, which gives the same column.
Its pages begin with padding. For any client, an id that several archives have is a 409 under `all`. An export spells that type with an escape.

**Cost.** A `-where` now fetches the whole layer within `-spat`; a filter in the address is still tested by the node. Refusing `NOT` would have kept the speed of other conditions, but broken right ones such as `IS NOT NULL`.
Any client with GDAL's `Accept` header gets the 6,000 bytes of padding.

**Under another name.** A program may give GDAL its own `User-Agent`, and its requests for pages and records are then those of any client. But before it acts on a condition it reads `/api`, with an `Accept` header
that few others send. The node remembers the machine and the name that did. GDAL 3.13.3 reads that before its first page, and gets the right rows. GDAL 3.6.2 reads it after, as does 3.13.3 when it is given the size of a page, so its first `id =` gets a 400
that says what to write, even where the one record would have been right.

**Under QGIS's name** (K139). QGIS has a client of its own, which sends the same three `Accept` headers and needs every id in its place. So pages under that name are left alone, but a request for one record gets the 400.
By its source, QGIS's client makes that request only to refresh a record that it has added, and ignores a failure. QGIS itself was not run. `api.TestGDALIsKnownUnderTheNameOfQGIS`.

**What failed.** A `null` before the first record made GDAL refuse the page. Spelling its member `Id` worked with 3.6.2, and blanked the other ids with 3.13.3.
Ending each collection's `items` link in `?f=json` made the faulty request fail under any name, since GDAL appends the id to that link. But it failed the right `id = 'a'` too, and pystac-client's `get_item`, which appends it as well.

**Test.** `api.TestGDALIsKeptFromItsFaultyPaths`, `TestGDALIsKnownUnderAnotherName`, `TestAnIDOfSeveralArchivesNamesNoOneRecord` in `cmd/tidewater`, and `test_ogr2ogr_where` in `.ci/filters.py`, with the real GDAL.

**After a restart.** The node forgot which programs it had recognised, and GDAL reads the API's document only once for a layer. They are now saved in `data/gdal-aliases` before that document is sent.
A full list drops its oldest entry, where it used to drop all. `api.TestGDALIsStillKnownAfterARestart`.
