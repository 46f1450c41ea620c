# Two scripts of known issues raced their own set-up

**Found by** a developer who ran `bugs/run` beside a busy disk, on cores that stood still for up to 1.5 s.

**How it showed.** `members-1b` reported that its bug was gone. In `hosts-13` the set-up failed: after 30 s a restarted node had not heard from one witness.

**Cause.** `members-1b` killed its node 2 s after the start, whether or not that had told its witnesses of the refused write. Without that there is no bug.
`hosts-13` allowed half the usual time for a start. A restore of two records took 12 s in that run, so the disk is the likely cause, but the logs were not kept.

**Fix.** `members-1b` waits until the node shows the write. `hosts-13` gives both waits of its set-up 60 s. Their verdicts are unchanged.

**Test:** `bugs/run members-1b hosts-13`, and the same with `--control`.
