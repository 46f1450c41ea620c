# The command of 0.5.0 hid most of a first import

**Found by** an independent tester of upgrades (upgrade-5), with a script against real nodes.

**How it showed.** One of 120,000 rows was hidden by its cell. The command exited with 0, and most of the others were held back.

**Cause.** The first batch set the guard. That command does not say that the import began before, and does not read `held_back`.

**Fix.** A batch that would be held back gets a 409 if it looks like that command's: it names `replace` and `dry_run` but not `unguarded`, and nobody has asked this process about the source's guard.

**Cost.** The command of 0.6.0 can get that 409 if the node restarts during its import, and must be run again.

**Test.** `sourcetest.TestACommandThatKnowsOfNoGuardsGetsNoRowHeldBack`.
