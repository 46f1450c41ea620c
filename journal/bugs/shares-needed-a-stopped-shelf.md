# Shares made a page need a shelf that could not reach it

**Found by** a test of shelves with one copy as real processes (waves-5).

**How it showed.** Beside a stopped shelf, about one page in 50 was refused with the usual deadline, and complete with a shorter one.

**Cause.** The shelf that had most of the page had given only its share, so the floor was too low. The loss was counted before that shelf was asked for the rest.

**Fix.** The rest is asked for as one more wave, before a straggler is waited for. Losses count only at the end.

**Cost.** A search that does need the stopped shelf is refused after its last wave, and not after the one that met it.

**Test.** `shelver.TestSharesMakeNoPageNeedAShelfThatCannotReachIt`.
