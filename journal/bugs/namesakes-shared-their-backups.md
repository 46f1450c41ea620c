# Archives of one name removed and restored each other's backups

**Found by** the independent tester of backups and remedies (vaults-2).

**How it showed.** Two boats, both named `boat`, backed up into one place with `--keep 3`. The first lost all its backups, and its `restore` gave it the second's records.

**Cause.** A vault knew an archive by its name, which is unique only within an alliance.

**Fix.** `--keep` and the choice of the latest backup pass over those whose data was written under another key. Backups of 0.4.0 already hold that key, in `witness`.

**Cost.** After a new key, an earlier backup needs `--backup`, and `--keep` never removes it.

**Test.** `remedies.TestNamesakesKeepTheirOwnBackups`.
