# A record of 0.2.0 stopped the upgraded node

**Found by** the independent tester of the operator's tools (operator-1).

**How it showed.** One geometry had its own `bbox` with an edge beyond 180. In the log, it made `serve` exit at every start. In a segment, it made the archive missing from every page that held it, and stopped the segment's rebuild.

**Cause.** The rule for a `bbox` was made stricter for new records. But the reader of geometries applied it too, and stored records and those that members send go through that reader.

**Fix.** Stored and sent records are read by `geo.FromStored`, which does not look at a `bbox`. To find any other such rule, the parsers of b082417, a09e045 and 1a33730 were run beside today's on randomly changed records.
Of the 124,000 times that one of the four accepted a record, each was read again with the same id, shape and times, passed the planner's check of its form, and was served as valid JSON.

**Cost.** None.

**Test.** `record.TestWhatEarlierReleasesStoredIsReadButNotWritten` has a stored record for each rule that is newer than 0.1.0. `record.TestStoredRecordsMayBeAsLargeAsAnyReleaseAllowed` pins the limits.
