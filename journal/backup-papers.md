# A backup holds the roster and settings

**The problem.** Five finds had one root: the manual had the operator save the roster and settings once, and both change. See [the founder](bugs/a-restored-folder-passed-for-current.md), [the settings](bugs/a-backup-lacked-the-settings.md) and [the boat](bugs/a-restored-boat-skipped-its-voyage.md).

| Option | Verdict |
| --- | --- |
| A longer list in the manual | The files still go stale |
| The files in the clear | A followed source's password is in the settings, and a bucket is another party's |
| The settings without their sources | The restored node would silently follow nothing |
| The files encrypted under a key that is derived from `node.key` | Chosen. A restore needs that key anyway, and a node with a new key cannot take the old one's settings by mistake |
| The tokens too | A restore would bring back tokens that were revoked |

The roster is in the clear, since a mirror has it and lacks the node's key. It is merged with the folder's, so the later of the two counts.

`restore` replaces no file, and adds none where the node has written: the operator may have removed one on purpose.

**Cost.** Each backup stores the file `papers` anew, which is as large as the roster, the thesaurus and the places. `backup` now reads `node.key`, and [goes on without the settings](bugs/papers-stopped-a-backup.md) if it cannot. Release 0.6.0 restores such a backup's data, and passes over the rest.
