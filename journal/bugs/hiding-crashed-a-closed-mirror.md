# The write of a hidden record crashed a mirror whose store was closed

**Found by** seed 262 of `TestHiding`. No release has it.

**How it showed.** The process ended with a nil pointer.

**Cause.** A new fix read the store's clock when it made a write, before the step that refuses writes at a mirror with no store.

**Fix.** That clock is read only if there is a store.

**Cost.** None.

**Test.** `core.TestAHidingAtAMirrorWithNoStoreDoesNotCrashIt`.
