# A new key or charter lost what the mirror had acknowledged

**Found by** four independent testers (pairs-7, record-2, tools-1, rosters-2).

**How it showed.** The mirror took writes and deletes while its node went through the manual's steps. The node went on without them.

**Cause.** `accept-loss`, which a new key needs, also waived the guard for a register of another key. Under a new charter the node met its mirror once, and that could still lead afterwards.

**Fix.** `accept-loss` and a start refuse such data unless `--without-mirror` is given, and the steps begin by dropping the mirror. Under a new charter the node hands its roster to the mirror, which leaves the old register, and only then compares their logs for the last time.

**Cost.** One more step for a new key. Under a new charter the archive is missing for the members that have yet to move, as one with no mirror is.

**Test.** `TestANewKey`, `TestANewKeyWhoseMirrorWasNotDropped` and `TestANewCharter` in `testing/recipes`.

**What failed.** For a while the node only waited for the operator to give the mirror the new roster. That broke the documented steps, and an earlier tester's script with them.
