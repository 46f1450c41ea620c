# A slow listing outlasted both leases

**Found by** a test of real processes (queue-7).

**How it showed.** A listing began under a home lease. A clone paid its debt and acknowledged a delete, and the original then sent that record.

**Cause.** The listing looked at the leases once. The watch of its permit was always content at a node with no pair.

**Fix.** That watch now needs one of the two leases for each send, of a listing or of a write's echo.

**Cost.** A node that loses both while it sends cuts the reply off.

**Test.** `sim.TestNoRecordLeavesTheStoreOnceBothLeasesHaveEnded`.
