# `accept-loss` gave up a later import or delete that changed nothing

**Found by** the independent tester of the fixes for pairs (recipes-1).

**How it showed.** After the command, the mirror acknowledged an unchanged import and a delete that found nothing. The node then went on without the one record, and with the other.

**Cause.** The request is bounded by an entry, and such writes made none.

**Fix.** A mirror that leads makes an empty entry for each write that changes nothing, or that the records refuse.

**Cost.** Such a write at a mirror takes a sync and a sequence number. The mirror needs this release.

**Test.** The story `paired-loss-and-unchanged`.
