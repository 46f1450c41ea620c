# A mirror repeated a loss after a restore

**Found by** the independent tester of the fixes of shelves and backups (remedies-3).

**How it showed.** Beside a mirror, a restore after `shelf accept-loss` succeeded, and left 150 of the backup's 2,000 records.

**Cause.** `restore` looked only for segments that the present table needs. The node then took from its mirror the entries that gave them up.

**Fix.** It also refuses if the node's data has a loss after the backup's last write, and names the steps that bring the records back.

**Cost.** Such a restore needs both machines stopped.

**Test.** `remedies.TestALossBesideAMirror`.

**What remains.** If the node's data is gone, or only the mirror has logged the loss, `restore` cannot see it, and succeeds. The backup is unharmed, and the same steps work.
