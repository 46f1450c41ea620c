# A source's setting went with its last record

**Found by** independent testers (secrets-4, hunches-15, which is K322), with scripts against real nodes.

**How it showed.** A hidden source was deleted and imported again, and all of it was public. So was a new row after an undo that was cut short.

**Cause.** The setting was read from live records. Only a forwarded source's was noted in the log.

**Fix.** Every source's is noted. A record that an undo gives back then takes it in the write that moves it.

**Cost.** One entry when a setting changes. A setting that a sync has lifted by deleting its last hidden record stays noted until the next import with a flag, and would hold again if the source were emptied before that.

**Test.** `sourcetest.TestASettingOutlastsItsSourcesRecords`, `sourcetest.TestAnUndoThatIsCutShortLosesNoSetting`.
