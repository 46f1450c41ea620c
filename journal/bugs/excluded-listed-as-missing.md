# A refusal listed archives as missing that the search left out

**Found by** the independent record of a cluster under faults (N19).

**How it showed.** A node that was recovering, removed or short of memory gave every member as eligible, whatever `collections`, `exclude_collections` or the path said.

**Cause.** Such refusals are made before any plan, from the roster alone. A planner that is only late has a plan, and was right.

**Fix.** `coverage.NoneAsked` takes the search's archives. A node with no room for a body reads them from the address and the body's first 64 KiB.

**Cost.** None. A list that ends later in a body is not heeded: reading it is what the node has no room for.

**Test.** `api.TestRecoveringNodeRefusesSearchesWithCoverage`, `api.TestStalledSearchesAreChargedForWhatTheySentAndGiveWay`.
