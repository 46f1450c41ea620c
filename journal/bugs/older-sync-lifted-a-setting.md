# A sync that was overtaken lifted the newer one's setting

**Found by** the independent tester of the fixes to imports (moments-1).

**How it showed.** A slow `--sync --visibility public` went on after another machine's `--sync --visibility own`. It published every record, and exited with 0.

**Cause.** For an overtaken sync the node compared only each record's own value, and not the one from its source.

**Fix.** It keeps out each row whose setting is laxer than its record's, or than its source's if the row is new. The sync stops there with exit code 1.

**Cost.** A sync that lifts a setting must be run again if the node restarts meanwhile.

**Limit.** An overtaken sync still makes a setting stricter.

**Test.** `sourcetest.TestAnOvertakenSyncLiftsNoSetting`.
