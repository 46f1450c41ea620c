# Tests of the program asked for more speed than it promises

**Found by** CI, and by a developer who then ran the tests of `cmd/tidewater` on a busy disk and on cores that stood still.

**How it showed.** `TestAMemberBehindNATHostsTheMirrorOfAnother` killed a node, saw its mirror answer for one record, and then got a 503 for `later0`.

**Cause.** That was the node's last write. A write's reply can leave before the mirror hears that it is shown, and a read of it then
[waits for the take-over](../../docs/pledges.md#two-machines), which is longer than the default deadline. With the node stopped just after a write,
four alliances showed this after 7 to 102 writes. Each time an older record came in 2 ms, the last got CI's 503, and a get with a deadline of 10 s had it.

**Wrong guesses.** A stall of the get, and a planner that went back to the dead node. The test passed 16 times of 16 under stalls of up to 1.5 s.

**Fix.** The product is unchanged. These tests assumed a time that it does not promise, and that was not their subject:

| Assumed | Now |
| --- | --- |
| A read is answered in 750 ms | It is sent once, with `clustertest.PatientParam`. `TestAMirrorAnswersForItsNode` still times its take-over with the default |
| The first write of a test gets its witnesses in 3 s | `clustertest.Write` sends it again after a 503, and after nothing else |
| A planner that waits for a paused member wakes within 50 ms of its deadline | The test searches only that member |
| A copy starts before the paused original's lease of 10 s ends | The test waits until the woken original answers |
| A node and a mirror that are both ready are connected | The test waits until they are |
| A page of 1,000 records is not refused | The client stops reading the first reply that is no 503 |

**What remains.** An outage of several seconds can still fail these tests. An import that is sent again counts its rows as unchanged, a bulk that is
stored twice gives a finer extent, and a change of the lead makes `delete` keep what it had listed.

**Test.** Those of `cmd/tidewater`.
