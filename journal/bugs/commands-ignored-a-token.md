# Commands ignored an empty or wrong token, and printed one

**Found by** the independent testers of tokens and of known bugs (guards-12, seeds-6).

**How it showed.** `export` exited with 0 and no hidden records, given `--token ""` or a wrong password in `--url`. Its errors had that password.

**Cause.** Only a `--token` with a value asked the node to refuse a wrong one. Messages quoted the URL as it was given.

**Fix.** An empty `--token` is a usage error in every command. Any credentials ask for that refusal. Messages go through `client.Shown`.

**Cost.** A proxy with passwords of its own must drop `Tidewater-Require-Token`.

**Test.** `hiddentest.TestNoCommandIgnoresOrPrintsAToken`.
