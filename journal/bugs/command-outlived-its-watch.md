# A command outlived `watch`, and undid a later delete

**Found by** the independent tester of `watch` and web addresses (urls-5). Release 0.4.0 has it too.

**How it showed.** `watch` was stopped amid a slow pipeline. The next one delivered a record's delete, and the old pipeline then wrote that record to the copy.

**Cause.** SIGTERM ended only the shell, and SIGKILL nothing.

**Fix.** The command inherits a lock beside the state. A `watch` reads the state, and runs commands, only while it has that lock. Once a round has ended, the lock is taken from whatever stays in the background.

**Not built.** A process group that is killed, as for a source's command, would stop a command that asks at the terminal, such as `ssh`.

**Cost.** A file beside the state. A process that an interrupted round left in the background holds up the next `watch` until it ends.
Two that both keep running on one state still each deliver every change.

**Test.** `TestACommandThatOutlivesItsWatchHoldsUpTheNext`.
