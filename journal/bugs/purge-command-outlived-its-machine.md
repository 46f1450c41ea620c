# The simulation's operator outlived a loss of power

**Found by** seed 458 of `TestFollowing`. The mistake was the simulation's, and the product is unchanged.

**How it showed.** A purge of the shelves never began, and the judge said that they had not healed.

**Cause.** The power failed in the middle of the request. The simulated command ran on with the disk from before, and reported success. So the operator never asked again. The real command ends with its machine.

**Fix.** A request during which the power fails has failed, and is made again like any other such. The purge must still end, and a request that was made in full is still not repeated.

**Test.** `sim.TestAPurgeEndsWheneverThePowerFailsAroundItsRequest`.
