# A large export hid its own public records

**Found by** the independent tester of chains of clients (chains-11).

**How it showed.** Of 60,000 public records, 18,700 were public after an import under the source's own name.

**Cause.** The first batch restored the setting, and later batches took it as new rows.

**Fix.** If the source was empty when the import began, each exported row keeps just the setting that it states.

**Cost.** A second run after an interruption still gives the setting to the rest.

**Test.** `sourcetest.TestAnExportOfManyBatchesKeepsEachRecordsSetting`.
