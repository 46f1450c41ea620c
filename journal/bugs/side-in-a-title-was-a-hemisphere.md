# A side in a title was taken for a hemisphere, and `CRS` was passed over

**Found by** the independent tester of labels (labels-1, and its leads).

**How it showed.** `Transect,South` above the units `deg N,deg E` was refused, and so was `Site,Bay,South` above `id,date,x,y`. The [fix before](labels-above-other-columns-were-passed-over.md) caused both.
Four others loaded as plain WGS 84: `CRS` in capitals, a `crs` that is a list, `West` above the units `dd.dddd`, and `Position (degrees S / W)` above "-37.1, 76.3".

**Cause.** A bare side counted wherever a merged cell could reach. Only `crs` was looked up, and no list. A form of digits was no unit, and one minus signed both halves of a pair.

**Fix.** A bare side does not count above units that say north or east. Nor does it reach an `x` or a `y` beyond the end of a row with no gap. A list is judged by its first system, and each half of a pair by its own sign.

**Cost.** A `CRS` that means something else needs `--assume-wgs84`, as a `crs` does. A side that stands right above its own axis, with no units between, is still refused.

**Tests.** `importer.TestABareSideInATitleIsNoHemisphere`, `TestLabelsCountAboveAFormOfDigitsAndForEachHalfOfAPair` and `TestACRSThatIsTextCountsBesideAGeometry`.
