# The tests of real links failed if one member started a second after another

**Found by** a developer who ran the tests on busy cores that stand still at random.

**How it showed.** `peer.TestEveryMessageArrivesOnceOnAnyPath` counted a break in 1 of 14 runs under the race detector. No connection had broken, but two dials had failed. With a sleep of 1.1 s between its two starts, the test fails each time, at its first message.

**Cause.** The tests were wrong. Each member ran as soon as it listened. After a second it rightly calls a member that does not listen down, and drops messages for it for a moment.

**Fix.** `startAll` runs the members once all of them listen. The tests judge what they did, and pass with such a sleep.

**Test.** Those of the package.
