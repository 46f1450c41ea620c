# The log named a purged record

**Found** when `hiddentest`'s search for traces of a purged record failed once on busy cores.

**Cause.** One of its requests for that record had timed out. The node logs the path of a request that it refuses, and the path has the id.

**Fix.** The log has `{id}` in its place. Lines that were written earlier keep theirs.

**Test.** `api.TestTheLogDoesNotNameARecordThatWasAskedFor`.
