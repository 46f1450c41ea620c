# Byproducts outlived a segment that vanished from a running shelf

**Found by** reading the code. It was never released.

**Cause.** A shelf forgets a file that has gone from its folder, but swept byproducts with no segment only at a start. Unless the segment was copied to it again, a purge could end while the hashes of its ids and words, with times and places, were still there.

**Fix.** The scan that finds a segment gone sweeps them too.

**Test.** `server.TestByproductsGoWithASegmentThatVanishesFromARunningShelf`, and a planted fault.
