# A source's command outlived a node that was killed

**Found by** the independent tester of exports and followed sources.

**How it showed.** After SIGKILL of the node, the command went on until it next printed. One that hung stayed for good.

**Cause.** The command has a process group of its own, which only the running node ended.

**Fix.** A shell in that group waits for the end of a pipe from the node, and then kills the group. Linux's signal at a parent's death was rejected, since it spares the command's children.

**Cost.** One idle shell during each read. It is missing in the instant after the command starts, and where there is no `/bin/sh`. A child that leaves the group is not ended.

**Test.** `remote.TestACommandAndItsChildrenEndWithAProcessThatIsKilled`.
