# `delete --all --exclude-archive all` selected everything

**Found by** the independent tester of the API and the commands (a lead).

**How it showed.** Its dry run listed every record.

**Cause.** A listing looked only for its own archive's name among those left out.

**Fix.** It reads the archives as a search does, which refuses to leave out `all`.

**Cost.** None.

**Test.** `api.TestAListThatLeavesOutEveryArchiveIsRefused`.
