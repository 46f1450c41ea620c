# A mirror fell silent if its node stopped while it changed witnesses

**Found by** seed 31008267 of the simulation's `TestMirrors` (K21), and then on real processes.

**How it showed.** The node was paused, and its sound mirror answered nothing until it returned.

**Cause.** The witnesses held the header of the pending pledge, and the mirror knew only the committed one. So each witness seemed to know of something that it lacked, and gave no lease.

**Fix.** A testimony says whether the handover is still under way, and the old witnesses then give the lease as before. The node ends the handover only once a mirror that is level has stored the pending pledge.
From then on a read quorum of both sets give it. The first rule covers the moment in which the new witnesses hold nothing yet.

The independent tester of stewards then showed the same under `area`, in 3 of 72 kills while the area widened. Only a manifest ends a handover at a witness, and the other pledges send none.
Under those the node now tells its witnesses of a pending pledge only once a mirror that is level has stored it.

**Cost.** A change of witnesses takes a round trip to the mirror more, and so does a wider area. It never waits for one that is away.

**Test.** `sim.TestAMirrorAnswersForANodeThatStopsWhileItChangesWitnesses` pauses the node at each step. The story `mirror-answers-while-an-area-widens` has the second case.
