# A new mirror took the lead in its predecessor's register, and locked its node out

**Found by** `TestMirrors` 151, once other changes had shifted its history. The directed test fails at 8a76b879 too.

**How it showed.** A node stopped within 2 s of starting with a new mirror, which then took over. Back again, the node claimed the lead over and over, and took no write. With a third mirror in its settings that never ended.

**Cause.** The new mirror had copied the log while the former one's register was still open. Witnesses go by the roster, so they let it lead. The node checks a tail against the mirror that the register names, so it refused those tails, and could not get level.

**Fix.** A mirror claims only in a register that names it.

**Cost.** If the node stops in those seconds, the archive takes no writes until it is back, as with any mirror that is not yet paired.

**Tests.** `sim.TestANewMirrorDoesNotLeadTheRegisterOfTheFormerOne`, and the seed.
