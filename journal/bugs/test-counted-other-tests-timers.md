# A test of allocations counted those of earlier tests' timers

**Found by** the race step of CI, on cores with ten times as much work as they could do.

**How it showed.** `api.TestFieldsTakeNoMemoryForEachName` counted 107 allocations, where 100 are allowed. The function makes 19.

**Cause.** The runtime counts for the whole process, and earlier tests leave timers that allocate. The test takes the least of ten runs, but on a starved core timers fired in all ten.
After the earlier tests 12 of 30 runs counted more than 19, and without them none did.

**Fix.** The test runs in a process of its own. Its input and its limit are the same.

**Test.** With a limit of 18 it fails.
