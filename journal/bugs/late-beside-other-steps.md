# Three fault tests failed in one run of CI, beside its other steps

**Found by** CI, on a commit that had passed twice.

**How it showed.** In `.ci/upgrade release`, 2 of 25,066 replies came 110 and 196 ms after their deadlines, while `/readyz` stalled too. `shelves` and `upgrade paired` failed in the same run, which was 16% slower than the others.
Their output was cut off, so we do not know how they failed.

**Cause.** Not proved. The machine is virtual, and lost 5% of its CPU time to its host under load. A page that it touched for the first time cost 14 µs. The race detector and the simulation kept all other cores busy, and took tens of gigabytes.

**Wrong guesses.** None of these made a reply late in `.ci/shelves`, where 100 ms are allowed:

| Trial | Latest reply, after its deadline |
| --- | --- |
| Three or four cores in place of seven, ten runs | 38 ms |
| The nodes' file system frozen for 0.6 s, twelve times | 0 ms |
| Two other processes touching new memory | 0 ms |

**Fix.** The steps that judge lateness run first, four at a time, while nothing else runs. Their limits, loads, seeds and judge are unchanged.
Each step's line gives the time that the host took from the machine, and the report ends with a few lines of each failure.

**Test.** None: we could not make it happen again.
