# After read errors at a start, followers were not told of a delete

**Found by** a test of real processes with a failing disk (hunches-5).

**How it showed.** A segment could not be read for 3 s at a start. A public record of it was deleted soon after, and a follower with no token got complete pages with no word of that.

**Cause.** A doc whose audience could not be read passed for hidden, and the delete's entry noted that for good.

**Fix.** `Part.AudienceOf` returns its error. A write that would replace or delete that doc is refused, and a hiding takes it for exposed. We first had the segment forget the error. But a snapshot made during it has missed the segment's embargoes, and is safe only because its searches fail. So the error stays until the segment is written anew.

**Cost.** Such writes fail until then, which took about 10 s.

**Test.** `store.TestADeleteNeverGuessesThatItsRecordWasHidden`.
