# An overloaded node refused more once work gave way

**Found by** the independent tester of time, and the one who checked the record of clients' requests. It came with [the fix of late replies](late-in-an-overload.md), e2fe49b.

**How it showed.** At twice their capacity, 8 real nodes gave 26% fewer complete answers than at 3125d45, and took half as many writes. Beside busy loops, 34% of the answers were incomplete, against 13%.

**Cause.** Work gave way from a wait of 10 ms, while the price lets 40 ms stand. So it gave way throughout every overload. The asks and answers of admitted searches stood behind refusals, and twice as many timed out.
The likely second effect is that a reader which stands back adds to the lag, and so to the price.

Runs on separate cores differed by more than the effect. So two alliances of 8 shared one core, each in a scheduling group of its own, and got 800 searches and 80 writes a second for 50 s.

| One build against another | Complete answers | Writes |
| --- | --: | --: |
| d996993 against 3125d45 | -9%; -16% | -18%; -37% |
| d996993 against itself with no giving way | -19% | -40% |
| d996993 against itself with the earlier margin | -1% | +7% |
| d996993 with no giving way against 3125d45 | -2% | -13% |
| The fix against d996993 | +28%; +61% | +11%; +27% |
| The fix against 3125d45 | -13%; +21%; +15% | -17%; 0; -11% |

A row with several figures has one for each pair. With three or four alliances on a core beside busy loops, the builds did not differ beyond the noise, so the second tester's figure was not reproduced.

**Fix.** Tasks and writes give way from a lag of 80 ms, or one wait of 120. Messages do so from 120 and 300 ms.

The simulation now has the product's exception for half a core, since the rule is in `admission` alone. It also takes a message's lag before the message gives way.
With that exception and the earlier bounds, `crowd` missed its goodput, by 905 to 908. It now has 1,167.

**Cost.** Some of the gain in time is given back.

- At about four times capacity, 68 of 63,000 real replies were late, against 13 at d996993. In another pair 1,576 were, against 4,483 at 3125d45.
- The starved start had 112 to 362 late of 600, against 21 to 236 at d996993 and 440 to 511 at 3125d45.
- `1000 few slow` had 397 late at four times, where it had 145, and from 5 to 9 s afterwards only 83% of its answers were good. We marked that as expected for a while.
  Since [the fixes for writes](writes-give-way.md) it has 45 late and 99.9% good, so the mark is gone. That is one seed, and we do not know that those fixes are the cause.

About a tenth fewer writes than at 3125d45 may remain.

**Wrong guesses.** The wider margin, and a higher cost of each request. Below capacity the builds use the same CPU, to within 3%.

**What failed.**

- Messages that never give way won the answers back, but the starved start had twice as many late replies.
- That with bounds of 120 and 200 ms for the rest left 235 late in `few slow`. Bounds of 120 and 300 ms for all work left 262.

**Test.** `admission.TestNothingGivesWayInAnOverloadThatThePriceHolds`, `admission.TestMessagesGiveWayLast`, `node.TestACrowdedNodeReadsMessagesWhileOtherWorkGivesWay`.
