# A slow mirror stopped a load

**Found by** loading a billion records into 1,000 pairs on real machines.

**How it showed.** A node refused all writes for minutes, and said that its mirror was away. That was connected, on a saturated machine.

**Cause.** Three seconds without a receipt counted as away. Bulks then went unstaged to all six witnesses, as fast as the client sent them, and filled their 64 MiB in about 6 s.
The mirror got 1 MiB a round trip, and took none of it until it had all. So no room was made meanwhile.

**Fix.** Once 4 MiB are owed, a large write waits up to 15 s for a mirror that is connected. Within the leader's epoch a follower takes each batch as it comes, and the floor follows.

**Measured** with a mirror that runs for 0.1 s in every 3.6: all writes were refused after 12 s. Now none is in 30 s, and the witnesses hold under 5 MB.

**Test.** `register.TestASlowMachineMakesRoomWithEachBatch`.
