# Amid an upgrade, witnesses closed a running member for good

**Found by** [the trial of closings](../trial-of-closings.md). No release has it.

**How it showed.** Of 16 real nodes of 0.5.0, one was upgraded, and then three of its witnesses together. Each of its writes got a 503 for the 100 s that we watched, while `status` called it ready.

**Cause.** An owner that has heard from fewer than four witnesses warns those that start that they may have forgotten a closing. Each then needs the assent of half of the jury, and 0.5.0 knows no plea.
Only a closing of a silent ward was held back while such members run. The simulation has none, and `.ci/upgrade` has too few members for juries.

**Fix.** A witness also polls the jurors of 0.5.0, and takes an echo of that release for an assent. Its sender carries nothing, and an upgraded process starts with a bar. An echo does not count while another process may have its key.
To drop the warning while any member runs 0.5.0 would be simpler, but one such newcomer would then switch it off while a jury carries a closing.

**Test.** `witness.TestOnlyASoleProcessOfTheLastReleaseAssentsByAnEcho`. The same 16 nodes now all write.
