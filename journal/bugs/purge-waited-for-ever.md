# `purge` waited without limit

**Found by** us, and the independent tester of pairs (pairs-9).

**How it showed.** It never ended beside a paused node, an absent mirror, a down shelf or a damaged segment. After a fail-over it also hung at a sound mirror.

**Cause.** The command polled only for the end. And a follower did not store a floor that came with no entry, so it kept its log.

**Fix.** The command fails once no earlier file has gone for two minutes, and a second more for each MiB of the archive, up to an hour. A follower stores each floor.

**Cost.** A purge at under an eighth of the usual speed is reported as stuck, though it goes on.

**Test.** `TestAPurgeThatDoesNotMoveEnds` in `cmd/tidewater`, and `register.TestAFollowerStoresAFloorThatComesWithNoEntry`.
