# Backups that copy each segment once

**Status: current.**

A full copy each night is too much for a large archive, and segments never change. So `backup --into` keeps files by their content, and each backup is a list of them, written last.

| Choice | Instead of | Why |
| --- | --- | --- |
| Whole files | Chunks, as restic has | A merge changes every byte of a segment, so chunks would share nothing more |
| Every backup is whole | A chain of increments | Any can be removed, and a restore reads one list |
| A node's own segment is known by its checksums | Its SHA-256 | The node's disk need not give one that is there already. The stored one is [read each time](bugs/a-backup-trusted-the-names-of-files.md) |
| `--into` beside `--to` | Changing `--to` | Scripts rely on a folder that stands alone |
| A lock of files that each command writes and then lists | Conditional writes | Not every S3 server has those |
| minio-go | The AWS SDK | One client for any endpoint, with uploads in parts, and no search for credentials unless it is asked for |

`.ci/s3` runs it against SeaweedFS, and no other server has been tried. The first backup of a million shelved records copied 186.5 MB. After one more write, the second copied 1.0 MB.
The client and shelves together add 2.5 MB to the program, and 0.4 MB to what it allocates at its start.
