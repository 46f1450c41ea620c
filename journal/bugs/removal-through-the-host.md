# A removal through the host's own node leaves its mirrors admitted (open)

**Found by** the independent tester of the last repairs (repairs-2).

**How it showed.** The command exited with 1, for a misleading reason.

**Cause.** The further steps go to the node that has just been removed.

**Not tried.** Refusing that `--url` before signing.

**Test.** `bugs/run repairs-2`.
