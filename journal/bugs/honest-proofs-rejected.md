# Planners blamed keepers for honest proofs

**Found by** `.ci/upgrade paired`, in one run.

**How it showed.** For some seconds after one node restarted, planners of both releases said of every keeper: "proof about member 3: not made by its owner". No answer was wrong.

**Cause.** A claim names a stack by a serial of 16 bits, and each process counts from a random one. In that run's files, the last tier that the old process filed has 25,606, and the first of the new one 25,608.
Keepers still held the old stacks, and proved from those. They allowed for a shared serial only once they held both stacks. We estimate one such start in a thousand.

**Fix.** A keeper ends its reply with the sum of the names of the stacks that it vouches for. A planner blames it only if that is the sum of those that it meant. Otherwise the claim counts as not held.
A keeper of 0.4.0 sends no sum, and is not blamed. To a planner of 0.4.0, a keeper vouches for none.

**Wrong guesses.** A refill, but the run had wiped nothing yet. A damaged tier, but 40,000 proofs from its files passed.

**Cost.** Ten bytes for each probe. Two members of 0.4.0 can still blame each other.

**Test.** `manifest.TestAKeeperIsNotBlamedForAnotherStackWithTheSameSerial`.
