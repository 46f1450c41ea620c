# A paired node crashed at each start beside a witness behind NAT

**Found by** the independent tester of rosters (rosters-1).

**How it showed.** `serve` ended at once with a nil pointer.

**Cause.** The register asks its witnesses while the member opens. A witness with no address failed at once, and the link reported that to a member that did not exist yet.

**Fix.** All calls from the links into the member do nothing until it is open.

**Cost.** None.

**Test.** `node.TestLinksMayCallBeforeTheMemberIsOpen`.
