# Wrong values of flags exited with 1

**Found by** the independent tester of the API and the commands (api-11 and a lead).

**How it showed.** `--limit 0`, `--since x`, `--sort x` and `--bbox 1,2` exited as a refusal does. `--places` without `--place` set no condition.

**Cause.** Only errors from before a command began to run counted as wrong usage.

**Fix.** `search`, `count`, `explain`, `export` and `delete` mark faults in their flags and words as wrong usage, and so a node's 400 to their search. A lone `--places` is one.
So do `import` and the operator's commands, for each value that can be judged without reading a file. An empty `--dir`, which meant the current folder, and a `--url` of another scheme are refused for every command in one place.

**Cost.** A script that looked for 1 after such a fault now sees 2.

**Test.** `TestAWrongValueOfAFlagIsWrongUsage` and `TestAWrongValueIsWrongUsageInAnOperatorsCommandToo` in `cmd/tidewater`.
