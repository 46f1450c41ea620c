# A mirror took records after its node had said that the archive was sealed

**Found by** a developer, in restoring the history checker's rule for seals (K228).

**How it showed.** A node restarted with `sealed`, refused a record with a 403, and was killed. Its mirror took over and acknowledged records, in 8 of 8 simulated timings.

**Cause.** The node refused by its setting, before the register had the seal.

**Fix.** A paired node gives the 403 only once the register shows the seal, and a 503 until then. The checker holds the mirror to a seal from the first 403, or the first manifest that shows it.
No rule can bind it from when the file is edited, since the node may be down then.

**Cost.** A newly sealed node that cannot reach its witnesses gives 503 in place of 403.

**Test.** `sim.TestAMirrorKeepsASealThatItsNodeHasAnnounced`, `judge.TestARefusalBindsTheMirrorToASeal`.
