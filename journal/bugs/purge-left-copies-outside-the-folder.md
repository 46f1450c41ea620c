# `purge` left the copies of a sync, and ids in the log

**Found by** two independent testers, of the manual and of hidden records, with real processes (user-9, secrets-8).

**How it showed.** A row that a sync had once corrected was deleted and purged, and its text stayed in `~/.local/state/tidewater`. A refused request for a thumbnail left the photograph's id in the log of whichever member was asked.

**Cause.** `purge` looked only in the node's folder. The log cut a path only at `/items/`.

**Fix.** `purge` also removes its archive's copies from its user's state folder, and from each `--backup-dir`, which a sync now notes there. The log cuts every path after `/collections/ARCHIVE/ROUTE/`.

**Cost.** Those syncs can no longer be undone. A copy is known by its archive's name alone, so one user's copies of a namesake in another alliance go too.

**What is left.** Copies of another user or machine are out of reach, as is a `--backup-dir` that only 0.6.0 has used.

**Tests.** `command.TestATakedownReachesTheCopiesOfSyncsAndNamesTheBackups` and `api.TestTheLogDoesNotNameARecordThatWasAskedFor`.
