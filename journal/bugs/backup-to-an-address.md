# A backup to an address went to a local folder

**How it showed.** `backup --to s3://bucket/harbor` made the folder `s3:` and reported success.

**Fix.** Every path of every command is checked in one place. It refuses a URL, `host:/folder`, `host:folder`, a Windows share or drive, GDAL's `/vsis3/`, and a `~` that the shell left.
scp's rule, that any colon before the first slash names a host, would refuse `harbor-2027-01-05T10:00:00`, so the colons of a time of day do not count. `./` makes any path local.

**Tests.** `TestOnlyAPathOfThisMachineIsTaken`, `TestACommandRefusesAnAddressForAPath`, and `TestEveryFlagThatTakesAPathIsChecked` for flags that come later.
