# An order by a text, conditions at `/collections`, and lists through GDAL were passed over

**Found** by reading the STAC extensions that the node claims, and by converting scenes with `ogr2ogr`, at 916b90f9. Each got a 200.

## An order by a text

`sortby=platform` gave the records in order of id, since a record with no number or time ranks last, and all did.

Sorting by text was not built: a rank has 96 bits, so it would need a new form of hits, floors and cursors. The sort extension allows a 400.
Refusing by the census before the search was the first idea. But a manifest lags, lists only 128 properties, and one archive's "n/a" must not spoil an order that others' numbers give.

So the test is on the result (`checkSortable`). Only a first page whose *best* record is unranked can be at fault, which costs other searches nothing.
It is a 400 if no searched archive has a number or time in a property that some have, or if a record on it has a value and its own archive has no such number.
A column of numbers with some "n/a" is sorted as before, even where only those rows match. So is a column of words with one number in it, since the two look alike.

## Conditions at `/collections`

The manual said that they were passed over, because GDAL and QGIS add a layer's parameters to every request: `OAPIF:…?q=erosion` asks for `/collections?q=erosion` to find its layer.
Everyone else took the whole list for the answer.

Each collection is now made into a record and tested by the search's own `Query.Match`, so words, areas and times mean what they do elsewhere.
GDAL and QGIS get the whole list. GDAL 3.6 sends no `User-Agent`, and is known by that together with its exact `Accept` and `Accept-Encoding`.
GDAL under another name fails to find a layer that its `q` leaves out.

## Lists through GDAL

GDAL 3.6.2 and 3.13.3 agreed on each of these, against a mock server:

| The schema says | The page has | GDAL gives |
| --- | --- | --- |
| No type | `[1.5, 0.12345678901234568]` | The text `(2:1.5,0.1234567890123457)`. Lists of booleans, long integers and dates fare alike |
| A list of integers | `[1, 2]` | The list |
| No type | The list's JSON, as a string | That text, which its GeoJSON writer makes a list again, with every digit |

A schema can name only lists of strings and of 32-bit integers to GDAL. Leaving a property out of it works only if the first page has that property.
So GDAL's pages have every list among the further properties as a string. Lists of integers were typed at first, but [that lost single numbers](gdal-dropped-a-number-among-lists.md).

**Tests.** `meaningtest.TestAnOrderByTextsIsRefusedAndSpoilsNoOrderByNumbers`, `api.TestCollectionsMeetTheConditionsOfASearch`, `api.TestGDALGetsListsAsText`, and the real `ogr2ogr` in `.ci/filters.py`.
