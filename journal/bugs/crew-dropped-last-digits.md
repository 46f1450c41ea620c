# A page sorted by large whole numbers was complete and wrong

**Found by** a comparison of real pages with an oracle (waves-1).

**How it showed.** With serials over 2⁵³, `sortby=-number&limit=1` gave the third largest, or the archive was missing as `error`. It took a costly search and an idle core.

**Cause.** A rank has 64 bits, and the digits that it lacks were kept beside the candidate, not in it. A crew handed over only candidates.
No test saw it, since the index's own oracle ignored those digits too.

**Fix.** They are a field of the candidate, and there is one way to offer one. The oracle compares them.

**Cost.** A candidate has 24 bytes, for 16.

**Test.** `index.TestEveryPathGivesThePlainAnswer` plays every order and kind of value with each of the index's paths forced on: crews, spills, a small cache, and the layouts of large segments. `experiments/planted/paths.py` has a fault for each.
