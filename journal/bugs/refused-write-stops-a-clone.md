# A write that was refused stops the process that took over

**Found by** an independent tester of the core.

**How it showed.** One witness of three stored a write that got a 503. A clone took over without that witness, and acknowledged a write of its own. When the witness was back the clone stopped, called the refused write acknowledged, and advised a restore, which would have lost its own.

**Cause.** A late witness stops a node that lacks a write which it holds. The message took no account of what the folder had done since.

**Fix.** The message now says that the write may have been refused, warns against a restore, and advises an export of the other folder and `accept-loss`, which keeps the later writes.

**What failed.** The stop remains. In one run the write reached one witness and was refused. In another it reached two and was acknowledged, and the second went back to a snapshot too. All read the same.
The quorums do not promise to bear the second, so the node could go on. But it would then hide a loss that it has been told of, and we chose the stop.

**Test.** The story `witnessed-refused-write-turns-up`, and `sim.TestKnownIssues` for the stop.
