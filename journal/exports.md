# Exports that finish

**Status: current.**

**Problem.** A restart of 5 s ended an export with nothing written, and paging was slow.

1.78 million records of three archives, as NDJSON to `/dev/null`. The command and five nodes share 3 cores of a busy machine, and the nodes run the same program in every row.

| Command | Seconds | Nodes' CPU s | Command's CPU s |
| --- | --- | --- | --- |
| 0.3.0 | 44.7, 43.8, 42.6 | 46 | 23 to 31 |
| Four stretches of time at once, and fewer copies | 32.2 | 49 | 15 |
| And a lane for each large archive | 20.1, 19.0, 20.0 | 25 | 13 |

That is 2.2 times, against an aim of 3. The output is the same, byte for byte. The planner, which has one thread here and owns a part of the records, now takes 14 s of the 19.

**The wrong guess** was that waiting for each page was the cost. The profile showed the owners at 60% of the nodes' CPU: for a page of 1,000, each archive finds 1,000. Lanes end that. They are used only with
`min_coverage` 1, since a ratio over all archives cannot be asked of each.

**Not built:** slicing by `datetime`, which matches a record's span where the order goes by its instant. Stretches are cut by cursors, which every release takes.

Each frame of the spool says what remains of its stretch, so any prefix of the file is a checkpoint, and nothing is synced. What changed between pages is [applied last](bugs/export-missed-edited-records.md).
The receipt is a file of its own, so that it can hold the hash, and two exports of the same records stay equal.
