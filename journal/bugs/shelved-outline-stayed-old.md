# Long names on shelves stayed out of GDAL after an upgrade

**Found by** the independent tester of numbers (numbers-4).

**How it showed.** Every segment was rebuilt, and `/schema` still lacked a name of 70 bytes while it said `x-complete`. `records_outdated` was 0 while the shelves ran 0.4.0.

**Cause.** The head keeps one outline of all shelved records, and no rebuild renewed it.

**Fix.** An outline has a mark if all its segments were current. Without that, the head reads the outlines again once no segment awaits a rebuild. Until then the shelved records count as outdated.

**Cost.** One call for each segment, once, and one a minute while a shelf runs 0.4.0. The metric can rise for a moment before it falls to 0.

**Test.** `shelver.TestAnOutlineOfTheLastReleaseIsReadAgain`.

**What was rejected.** Widening the outline at each rebuild: a head of 0.4.0 does those if its shelves are upgraded first.
