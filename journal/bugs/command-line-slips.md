# Slips of `export` and the command line

**Found by** the independent testers of the clients, of the leads and of the tools (clients-16, leads-19, tools-14). The independent tester of the API and the commands showed the control characters with JSON exports too (api-9).

**How it showed.** `export spill -oil -o out.csv` exported the oil spills. A CSV export sent a record's escape sequences to the terminal. `--near` was over 10% too wide beside a long edge.
`search --json` and `count` exited with 0 on a full disk. `export -o` replaced a symbolic link, widened the file's mode, and could be undone by a loss of power.

**Cause.** `-oil` is `-o il` to the flag parser, and the later `-o` won. Only searches cleaned their output. A band was the hull of its two end circles, which are of different widths on the map.
Errors of printing were dropped. The new file was renamed over the path as given, and its folder was not synced.

**Fix.** `-o` refuses a second value, and a joined one that is a plain word. An export to a terminal has control characters replaced. Long steps of a band are divided. Standard output remembers its first failure,
for every command. `replaceFile` follows links, keeps the owner and the mode, and syncs the folder; so does the making of the folder for a sync's saved copy, and the writing of `card.json`.

**Cost.** `-oname` needs a space. Parquet is not written to a terminal. Another hard link to an export keeps the old content.

**Test.** `TestAWordToLeaveOutIsNoOutputFile`, `TestAnExportSendsNoEscapesToATerminal`, `TestACommandWhoseOutputIsLostFails` and `TestReplacingAFileKeepsItsLinksAndItsMode` in `cmd/tidewater`,
and `client.TestAroundALongEdgeIsNoWiderInItsMiddle`. No Go test shows the loss of power, which needs root and a loop device.
