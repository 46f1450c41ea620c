# `purge` does not reach backups

**Found by** reading the manual's own limits. The script `backup-keeps-purged` shows it.

**How it shows.** A backup from before a purge still has the text, in the clear.

**Cause.** A backup is a copy of the store's files, in a place that the node does not manage.

**Still open.** Three cures were weighed, and only the last was built.

| Cure | Why not |
| --- | --- |
| Encrypt the records under `node.key`, as [the settings are](../backup-papers.md) | It erases nothing, since the key stays. A lost key would lose the archive, where today it takes a new key. A mirror, which lacks the key, could make no backup |
| Have `purge` rewrite or remove earlier backups | A purge erases every deleted record, and cannot tell a takedown from a mistake. It would destroy the only way to undo the latter. Backups are also often offline |
| Have `purge` name them | Built. Each backup notes its place in `backed-up`. The manual gives `backup --into ... --keep 1`, after which no file there has the text |

**Tests.** `command.TestATakedownReachesTheCopiesOfSyncsAndNamesTheBackups`. The script is still expected to fail.
