# The map lost a track's tile

**How it showed.** A dogleg track whose line was out of sight, and whose box had its centre in sight, was in no tile.

**Cause.** Tiles count a footprint by the centre of its box, and the map narrowed that count to the footprints that touch the view.

**Options.** Counting without the view is exact up to 10,000 tiles, but loses tiles in sight beyond that, and makes every pan a count of all matches.
Tiling by a point of the footprint itself would need no new condition, but changes a documented aggregation, and two releases would disagree during an upgrade.

**Fix.** The condition `centroid_bbox`, which the map now sends. The index decides a whole leaf by its envelope, and reads footprints only in leaves that cross the box's edge.

**Cost.** No cell of a manifest need cover a centre, so only the box around all of an archive's cells rules it out. A pan asks the archives whose extent meets the view, where it asked those with a cell there.
An owner visits every leaf that the other conditions leave. Neither cost was measured. A member of 0.3.0 answers `unsupported`.

**Test.** In Chromium: "a track keeps its tile once its line is out of sight". The index's seeded comparisons with a scan include the condition.
