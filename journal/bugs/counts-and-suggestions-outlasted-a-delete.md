# Counts and suggestions gave a record's text after its delete

**Found by** a test of real processes (secrets-1 and 2).

**How it showed.** While one member was paused, `/suggest` gave a word of a record 1.5 s after its delete or hiding was acknowledged, and `/aggregate` its whole title 5.5 s after. A planner that was paused sent the word 12 s after.

**Cause.** An owner handed out only hits, so no delete waited for these replies. They were sent under no permit. The schema's names took the same way.

**Fix.** An ask for groups or suggestions holds all of the archive's records. It registers before it takes its snapshot, so deletes never make it read again. All three replies leave under a `permit.Lease`.

- **A hold until the deadline** would make every delete and every batch of hidden rows wait for that long while anybody uses the map. So these asks always linger, and the hold ends when the planner has sent its reply. Only an ask of 0.6.0 is held by time.
- **A hold has the write sequence at which it began,** and a delete waits only for earlier ones. Under steady counting it would otherwise never find a moment with none.
- **One record for each word or bucket** was not tried. Stats rest on all of them.

A plain count holds nothing, since it has no record's values.

The 400 of a bad `PATCH` can quote a stored time, so it leaves under the echo's permit.

**What remains.** A machine of a pair passes on such a 400 of its leader's under no permit. Extents and queryables come from manifests, and lag as those do.

**Cost.** A delete waits for the counts and suggestions that are under way, and then for a round trip. If their planner stops, it waits for their deadline and 9 s. Each such ask may cost one message for its release. Counts by group for a client on another machine end after 8 s, and not 10. No format changes.

**Test.** `api.TestNoRouteSendsARecordsTextWithoutAPermit`, which sends a request to every route, `api.TestSlowCountsAreCutOffOnlyIfABucketHasLostARecord`, `answer.TestADeleteWaitsOnlyForTheCountsAndSuggestionsThatWereReadBeforeIt`, `findtest.TestADeleteDoesNotWaitForCountsAndSuggestionsThatHaveBeenSent`.
