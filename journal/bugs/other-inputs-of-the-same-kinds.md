# Other inputs got past the fixes to imports and commands

**Found by** a tester who wrote none of those fixes, with further inputs of each kind.

| how it showed | cause | fix |
| --- | --- | --- |
| `2000-01-01 09:30`, the stand-in of Rails, was stored in 2000 beside `survey_year`, and so was a `datetime` of one day beside a `date` | The check for one day among other years knew only a column named `time`, and neighbours with the usual names | It takes `datetime` and `timestamp` too. For a 1 January, or a day up to 1980, any column of dates or years counts. For other days that would refuse a day's log with a date of calibration |
| A pipe that ended inside its last row replaced that record, and the exit code was 0 | Only a multiple of 4,096 bytes was suspect, but a connection is lost anywhere | Any pipe is. The cost is a line break |
| A whole answer with `"offset": 1` exited with 3, and its sync deleted nothing. So did one with a link whose `href` is null | Servers of earthquake and climate data count from 1 | Only a start past 1 shows an earlier page, and a null link is none |
| Pages of Hydra, and those with only `page` or `startIndex`, passed for whole | Unlisted names | Listed |
| An import into a server that answers anything with JSON said "Loaded 0 records", and exited with 0 | Any JSON decodes as a reply | `/network` must name an archive |
| `backup --to 10.0.0.12:22/b`, `//nas/b` and `~ann/b` made local folders | `12:22` passed for a time of day, and the others were unlisted | Refused |
| `Nan`, `np.nan` and `#VALUE!` among numbers were words | Unlisted | Missing. `None` and `inf` stay, since they may be a count of zero and a value |

**Left as they are.** Each has a twin with the same bytes and another right result.

| run | its twin |
| --- | --- |
| A saved file lost its last row | The owner removed the last entry, which must sync with no flag |
| A cut took just the rows that had moved to the end | Those rows were deleted |
| With no note of the order, a cut took a second run of lower ids, as when the second of two queries fails | The oldest rows left a rolling window. Asking there would stop every such job in a container |
| A page has a `datetime` outside a day's span | Somebody edited it there. To mark each such record as it is served would parse three times of every hit |

**Tests.** `importer.TestAStandInDateIsAQuestionThatAFlagAnswers`, `TestARowThatAKilledWriterHasCutReplacesNoRecord`, `TestOnePageDoesNotPassForAWholeFile`,
`client.TestAServerThatAnswersAnythingWithJSONIsNoNode`, `TestOnlyAPathOfThisMachineIsTaken` and `importer.TestNaNAmongNumbersIsMissing`.
