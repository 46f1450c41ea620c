# `publish` showed a record that was hidden on purpose under 0.5.0

**Found by** an independent tester of upgrades (upgrade-6), with a script against real nodes.

**How it showed.** A held record was hidden by a `PATCH` while 0.5.0 led. After the upgrade `publish` showed it.

**Cause.** 0.5.0 keeps the mark that says that the value only holds the record back, and its `PATCH` left the same bytes.

**Fix.** The value and its mark are stored with one character as a JSON escape. A write of the value loses that, and the mark then no longer counts. Refusing was not possible: whatever keeps 0.5.0 from a folder or a log keeps 0.6.0 from it too, and the log's runs do not tell the two apart.

**Cost.** The raw JSON of a held record looks odd. Any `PATCH` under 0.5.0 makes it hidden on purpose. Records that 0.6.0 held back or last wrote have no escape, and keep the fault.

**Test.** `api.TestPublishLeavesAHeldRecordThatWasHiddenByAReleaseWhichKeepsItsMark`.
