# A dropped connection counted as a damaged backup

**Found by** the independent tester of backups and remedies (vaults-9).

**How it showed.** After one download was cut, `--verify` said that a sound backup could not be restored, and a plain backup blamed the disk. One cut failed a whole restore.

**Cause.** Downloads were not resumed, and the reads that check a vault took every error for damage. The fix that added those reads brought this.

**Fix.** A download goes on from where it was cut. Only wrong content, a missing file or a disk's read error is called damage.

**Cost.** Up to three more requests before a download fails.

**Test.** `s3.TestADownloadThatIsCutOffGoesOn` and `backup.TestAFailedDownloadIsNoDamage`.
