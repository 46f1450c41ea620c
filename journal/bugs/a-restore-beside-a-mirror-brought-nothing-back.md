# A restore beside a mirror brought nothing back

**Found by** the independent tester of shelves (shelves-14).

**How it showed.** Both shelves were lost. `restore` succeeded, the node caught up with its mirror, and after `shelf accept-loss` none of the backup's 2,000 records was left.

**Cause.** The mirror's log names the outputs of later merges, and nothing leads from those to the backup's segments.

**Fix.** `restore` refuses if the node's log, or a mirror that leads, needs segments that are still lost. It names the steps that go back to the backup. `shelf accept-loss` refuses while restored segments lie unused, unless it has `--despite-restore`.

**Cost.** The operator must choose between the backup's records and the writes since. Joining them needs every id deleted since the backup, which a purge erases.

**Test.** `remedies.TestRandomRemediesLoseOnlyWhatTheOperatorNames`.
