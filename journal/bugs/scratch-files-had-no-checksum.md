# Bytes that waited on a disk had no checksum

**Found by** changing one bit of a real process's nameless files (cache-3, hunches-6).

**How it showed.** A depth of 1207 was stored as 9207 and acknowledged, from a large upload, a followed source or an import of a web address. An export wrote it. An upload that could not be read back got a 400.

**Cause.** `vfs.ScratchFile` gave a plain file, and each of its twelve users had to think of damage. One did.

**Fix.** It gives a `Scratch`, which keeps a CRC of each 4 KiB in memory, and checks it at every read. An upload that fails so gets a 503.
An export's spool keeps its own checksums, since it outlives a process. The table of an import's ids is mapped and written at random, so it has one for each 256 bytes.

**Cost.** A thousandth of a file's size in memory, and 1.6% of a large table's. The time was not measured.

**Test.** `vfs.TestAScratchGivesWhatWasWrittenOrFails` and `idtable.TestDamageToALargeTableIsReported`.
