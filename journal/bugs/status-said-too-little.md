# `status` hid why a node was not ready, and called a silent mirror answering

**Found by** the independent tester of the operator's tools (tools-7, tools-8).

**How it showed.** For a node that had not opened its disk it printed only "see /readyz". For a mirror with an empty disk, whose node was down, it printed `answers`.

**Cause.** It returned at the 503 of `/network`. It judged a mirror by its link and the pledge alone.

**Fix.** It asks `/readyz` for the reason. It searches the archives whose node is out of reach, and shows `NO ANSWER` for a mirror that the search missed.

**Cost.** One search. While a node is up, a search cannot be aimed at its mirror, so only the mirror's own `/readyz` tells. The map page does not search.

**Test.** `TestStatusSaysWhyNeitherANodeNorItsMirrorAnswers`.
