# A new key or charter lost what the mirror had acknowledged

**Found by** four independent testers (pairs-7, record-2, tools-1, rosters-2).

**How it showed.** The mirror took writes and deletes while its node went through the manual's steps. The node went on without them.

**Cause.** `accept-loss`, which a new key needs, also waived the guard for a register of another key. Under a new charter the node met its mirror once, and that could still lead afterwards.

**Fix.** `accept-loss` and a start refuse such data unless `--without-mirror` is given, and the steps begin by dropping the mirror. Under a new charter the node waits until its mirror has the new roster.

**Cost.** One more step in each recipe.

**Test.** `TestANewKey`, `TestANewKeyWhoseMirrorWasNotDropped` and `TestANewCharter` in `testing/recipes`.

**What failed.** We first had the node hand its roster to the mirror at that meeting. That worked, but needed a new field, and took the archive from the members that had not yet moved.
