# The last reader token of an open port could not be revoked

**Found by** reading, in the check of the first fixes.

**How it showed.** `reader.tokens` was emptied, the reload was refused, and the token stayed valid.

**Cause.** The guard against a port that is open to all took an empty file for none. But an empty file lets only the write token read.

**Fix.** The guard asks only for the file.

**Cost.** A node with an open port and an empty file now starts, and refuses its readers.

**Test.** `config.TestTheLastReaderTokenOfAnOpenPortCanBeRevoked`.
