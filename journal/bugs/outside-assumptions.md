# PostgreSQL, buckets, GeoParquet and systemd did not do what was assumed

**Found by** reading each one's own documents beside the code, and then trying the real program.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `keepalives=1` failed every read | pgx sends the server each key that it does not know | libpq's own keys are heeded (`hostaddr`, the versions of TLS), dropped if they only tune, or refused if they ask for a check that pgx lacks |
| One `\u0000` in a `json` column stopped a source | Every value was cast to `jsonb` | A value that `jsonb` might refuse is passed as it is |
| A line break in a `json[]` made three bad rows | Only a column of plain `json` was put on one line | Each row is |
| `SELECT 1; -- note` was a syntax error | Only the last characters were trimmed | The query is read in tokens, with quotes, dollars and nested comments |
| A silent bucket took 604 s to fail | minio-go tries ten times, also after a timeout | An operation ends once its tries have timed out for a minute in all. Other failures are still repeated |
| An empty geometry had no box, and the file's box no heights | | It is written as null, and the box has them |
| GDAL took a nameless column for the geometry | | It is named `properties.` |
| Java and Node.js died as a source's command. So would the node with a command that ran out of memory, or 90 s into a stop | The unit had `MemoryDenyWriteExecute`, and systemd's defaults | The unit says otherwise. It was not run under systemd |
| `MemoryHigh` was not seen | automemlimit reads only `memory.max` | `memory.high` is read too. It was tested on made-up files |
| A new node's first load raised `TidewaterDiskFilling` | A forecast from any span of samples | It needs three hours |
| The basic class of free text was claimed, though `NOT` is an operator | | No class of free text is claimed. That of fields still is: only a validator, and not the extension, wants a 400 for `"fields": null` |

**Cost.** One minute of silence now fails a backup that a second try might have saved. The unit has one guard less.

**Test.** `.ci/sources` (`check_raw`), `remote.TestTheKeysOfLibpqAreHeededOrRefusedAndNeverSent`, `remote.TestAQueryLosesOnlyTheSemicolonsAndCommentsAtItsEnd`, `s3.TestARequestThatMeetsSilenceIsNotTriedAgain`, `exporter.TestAnEmptyGeometryIsNoneAndANamelessPropertyGetsAName`.

**What was rejected.** Dropping the cast to `jsonb`: it orders keys, and the id of a row without one is a hash of that text, so every such record would have been replaced.
A box of NaN for an empty geometry: it could enter the statistics by which readers skip row groups. Dropping `sslcrl` in silence.
