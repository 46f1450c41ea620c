# A write rested on a bare quorum although all witnesses were up

**Found by** the designers, who recorded it as a limit (K9), and the independent tester of faulty members (faulty-L7).

**How it showed.** Among three members a write went to one witness, and the other heard of it up to 70 s later. If the node and that witness both went back to snapshots, the write was lost unseen.
And one witness that named a lease which it never gave held a mirrored archive's deletes for 13 s, whenever it was among the quickest.

**Cause.** A round went only to the quickest write quorum, and took the leases in all of its receipts.

**Fix.** A round goes to every witness that is answering. Once a quorum has stored it, the write waits for the others until each is overdue, and 250 ms at most. It then goes by the leases of the quorum that delays it least, since any quorum tells of all that count.

The write quorum is also as wide as it can be while a write bears one witness off, or two of six (K106). That makes it three of four and four of five, where 0.4.0 had two and three.
The read quorums stay, since writes of 0.4.0 must still be found. For the same reason, removals are weighed against the old quorum.

**Cost.** Five or six members take no write while two are off. Six syncs in place of four for each round, and a write takes as long as its farthest witness. A witness that hangs costs one write about 25 ms.

**What failed.** Quorums that overlap in two at every size would stop all writes of three or four members while one is off, and so during every upgrade.
What remains cannot be cured. In one run a witness was off and never got the write, and the others that answer have gone back. In another there was no write. To write with w of n witnesses off, start with r off and bear f old ones takes n > w + r + f.
A liar is an old disk that does not restart. And a reset is a steward's word that the old witnesses are not to be waited for: the new ones show the same whether or not the node has gone back.

**Test.** The story `witnessed-by-all-that-answer`, and `sim.TestFourOrFiveWitnessesBearALiar`. `sim.TestKnownIssues` has a liar and two cases of old disks, which are expected to fail.
Seed 700003587 of `TestClones` is a case of what remains: of three members one missed a write, and all three went back. The judge's excuse does not reach that far and was not widened, so the seed is an expected failure.
