# Among three, a mirror kept a lead that it took for a hiding

**Found by** fresh seeds: `TestHiding` 20270110082 and `TestFollowing` 20270109602. **It is open** where the mirror took over for a write, and for the first seconds.

**How it showed.** A paired node paused and came back. Another member stopped 20 s later. The first archive then stopped answering, and its own searches were partial, with the roster in doubt.

**Cause.** The mirror had [taken over for a hiding](mirror-kept-a-hidden-record-in-extents.md). Its node had lapsed before, so it was on probation and left it the lead. With two witnesses a mirror needs both to lead, and a node needs both to claim. A node that leads needs one. So that fix made an older outage easier to reach.

**Fix.** The mirror asks for such a lead by `StandIn`. With two witnesses it then marks its requests as one on probation does, so the node outranks it. In both seeds the node leads 3.3 s after its return. The messages are as before.

**Cost.** Among three, a node that keeps failing gets back a lead that was taken for a hiding, so a write may wait for one more take-over.

**What failed.** At first the mirror gave way only while its log had not grown. That left the second seed failing, where the archive has shelves and the log grew with no client's write.

**Not taken.** Undoing the take-over among three would bring its leak back. Ending all probation among three would let a node that keeps failing hold up writes.

**Tests.** `sim.TestAMirrorThatOnlyStandsInAmongThreeGivesTheLeadBack`. `sim.TestKnownStopAmongThreeWhileAnothersMirrorLeads` is expected to fail.
