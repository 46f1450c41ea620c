# A node that had heard a tail while unpaired never led

**Found** by seed 20270109300 of `TestMixed`, once other changes had moved its history. The faulty lines are the same in 0.5.0.

**It showed** as a pair that did not heal. Both machines had lost their disks, which held no writes, and the witnesses had been reset twice. After `vouch` the node began to pair, and stayed a follower for good.

**Cause.** A machine tries each best tail once. This one heard the tail of its former register at its start, and had become unpaired before it could take it. When it followed again, the tail was still the best, and still marked as tried.
So its log was never level, which a claim needs.

**Fix.** Leaving an unpaired state forgets what was tried. The machine then does what it would on first hearing that tail. It costs nothing.

**Test.** The story `found-tail-heard-while-unpaired`. Of 36 variants of size and timing, three showed the fault: those with five members and two resets shortly before the start.
