# `watch` dropped the end of its command's output

**Found by** the independent tester of `watch` and web addresses (urls-4). Release 0.4.0 has it too.

**How it showed.** Behind `watch --exec FILTER`, a reader that took 30 ms a line got 417 of 500 lines. The cursor moved, and the exit code was 0.

**Cause.** The pipe was closed one second after the command's end, for the sake of commands that leave a process in the background. That counted as success.

**Fix.** After that second, what the pipe still holds is passed on too.

**Not built.** With the real standard output, a closed pipe would fail the command for ever, where it now ends `watch`.

**Cost.** None.

**Test.** `TestWatchPassesAllOfACommandsOutputToASlowReader`.
