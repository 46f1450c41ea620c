# The timed steps of CI compiled while others were being timed

**Found by** a developer who measured what the steps write before they start their nodes.

**How it showed.** It is a possible cause of [the late replies](late-beside-other-steps.md), and not a proved one.

**Cause.** `.ci/run` built the old releases first, to fill Go's cache. But each build unpacks its source in a new folder, whose path is part of the cache's keys.
So a second build took 65 s of CPU and wrote 400 MB. `upgrade` and `hidden` did that three times, and built the made-up later release, beside lanes that were being timed.
Each step also linked two programs of 78 MB together. All lanes share the disk, on which the nodes sync.

**Fix.** The first step builds all five programs and syncs. The others make hard links to them. Run alone, a script builds as before. No limit, load, seed or judge has changed.

**Test:** none for the cause, which needs a slow disk.
