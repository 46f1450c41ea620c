# 0.5.0 dropped the hidden ids that a purge had kept

**Found by** an independent tester of upgrades (upgrade-8), with a script against real nodes.

**How it showed.** After a run of 0.5.0, or a backup by its command, a row with the id of a purged hidden record was public.

**Cause.** The hashes are in a field of the catalogue that 0.5.0 skips.

**Fix.** The file also has them as the name of a batch, which every release keeps. A required field would have shut out 0.6.0.

**Cost.** The catalogue has the hashes twice.

**Test.** `store.TestTheHiddenIDsOfAPurgeOutlastAReleaseThatDropsTheirField`.
