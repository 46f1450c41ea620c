# A full node took 841 deletes, where 1,500 are promised

**Found by** the independent tester of disks (disks-14).

**How it showed.** After other members had written for a few seconds, deletes got a 503 with 220 KiB of their reserve left.

**Cause.** A log grows by up to 256 KiB of zeros ahead of its frames. Those drew on the reserve, and a frame failed if they did not fit.

**Fix.** The usual zeros never draw on the reserve. On a full disk a frame is padded to 32 KiB, or failing that not at all. No padding at all would leave the rest of each step of the reserve to other programs.

**Cost.** A frame on a full disk may be written three times.

**Test.** `commitlog.TestZerosTakeNoneOfTheReserveThatFramesCouldUse`.
