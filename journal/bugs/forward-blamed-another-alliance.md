# `forward` blamed another alliance for every refused cursor

**Found by** the maintainers.

**How it showed.** A cursor that was refused for a dropped admission was reported as "joined another alliance".

**Cause.** Every 400 from `/changes` got the same words.

**Fix.** The message gives the node's reason.

**Test.** None checks the wording.
