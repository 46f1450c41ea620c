# Settings that named no pledge gave `area`

**Found by** the second independent tester of the operator's tools (tools-2).

**How it showed.** A settings file that was written again with only `archive`, as the manual allows, took writes with all witnesses off, and lost them in a rollback.

**Cause.** The loader kept the default of the first release for such files, and no document said so.

**Fix.** There is one default, `manifest`.

**Cost.** A node that relied on the old one must now set `pledge = "area"`.

**Test.** `config.TestSettingsThatNameNoPledgeGetTheDefault`.
