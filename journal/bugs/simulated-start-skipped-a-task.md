# A simulated node did not take back a clock that was ahead

**Found by** a fresh seed: `TestHiding` 20270109840. The mistake was the simulator's.

**How it showed.** A lone node's fast clock set the archive's clock ahead. The clock was set right and the node restarted. It was not ready 150 s later.

**Cause.** The `Lapsing` task takes such a clock back. A real node runs every task at its start. The simulator left this one to be woken by an embargo, and the archive had none left.

**Fix.** The simulator starts the task if the store has a clock. No judge or limit has changed.

**What remains.** Otherwise a simulated machine still starts the task only for an embargo. To start it always would change the history of every seed.

**Test.** `sim.TestALoneNodeTakesBackAClockThatIsAheadAtItsStart`.
