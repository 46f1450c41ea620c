# Without witnesses, `accept-loss` gave up a mirror's unreported writes

**Found by** the independent tester of backups and remedies (vaults-7).

**How it showed.** A mirror took a write and a delete alone, and the witnesses were removed. After `accept-loss`, complete answers lacked the write and had the deleted record.

**Cause.** Where too few witnesses are left, the mirror stands in for them. The register waived that for any `accept-loss`, but for `vouch` only once the mirror was dropped.

**Fix.** Both words count alike: the mirror must answer, be dropped, or be given up by `--without-mirror`. A mirror that has gone beyond what was given up replaces the node's data, where the two used to diverge.

**Cost.** With witnesses and mirror all lost, `accept-loss` needs that flag.

**Test.** `recipes.TestAcceptLossKeepsAMirrorsWritesThatNoWitnessCanReport` and `TestAcceptLossGoesOnWithoutWitnessesOrMirror`.

The tester suspected the check of the disk, but that is only about the node's own writes.
