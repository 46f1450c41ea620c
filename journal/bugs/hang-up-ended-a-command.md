# `mirror host` and `mirror use` killed a command that held the folder

**Found by** reading, and shown on real processes.

**How it showed.** A `restore` ended with no message.

**Cause.** Both send a SIGHUP to whatever holds the folder's lock, and only `serve` caught it.

**Fix.** No SIGHUP ends a process that has claimed a folder.

**Cost.** Such a command also outlasts its terminal.

**Test.** `recipes.TestHostingAMirrorEndsNoCommandThatHoldsTheFolder`.
