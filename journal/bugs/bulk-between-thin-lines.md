# Bulks wait in vain between thin lines (open)

**Found by** the independent tester of the fixes to links (paths-1, paths-2).

**How it showed.** At 0.8 Mbit/s, a bulk of 0.7 MB went unacknowledged for 90 s if the mirror had such a line too, or ran 0.4.0. Release 0.4.0 took it at the first try in 21 of 21 runs, and in 5 of 8 on busier cores.

**Cause.** After the segment, the entry and the manifest fill the line, and the lease seems to lapse. That grew more likely over several changes, and no one of them was found.
The [hand-over for a thin line](bulk-on-a-thin-line.md) also takes a mirror that has measured no rate for a fast one.

**What failed.** With the hand-over taken out, two of five runs still failed.

**Not tried.** Letting the entry and the lease pass before the manifest, and offering the lead only to a line that is known to be faster.

**Test.** `bugs/run paths-1 paths-2`.
