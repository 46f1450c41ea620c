# Tests that failed by chance

**Status: a record** of the code of its time.

Whole runs of the suite on two busy cores showed nothing. Repeating the packages that use real sockets, several copies at once, showed two faults,
both in the tests of `peer`.

| failure | of 240 runs | cause | now |
| --- | --- | --- | --- |
| `address already in use` | 16 times | A port was found free and given back, and another socket took it before the mesh listened. | A connection holds the port until the test ends. |
| `nothing arrived` after a bad frame | 4 times | Two dials crossed. The test broke the winner before the loser's greeting was read, so the loser was installed, already closed, and a message was lost on it. | A test waits until no handshake is left before it goes on. |

The second looked like a fault of the mesh, but the loss was followed by `LinkDown`, which is all that `Send` promises. We did not let the test
send again, since it would then pass over a real loss. After the change, 180 runs of the package and 6,000 of that test passed.

Nothing failed in the tests of the commands, the API and the mesh when they shared one core with six busy loops, nor in those of the API, the mesh and the mirror
when their process was frozen for 0.3 s over and over. `.ci/simulation` takes its seeds from the commit, so a new commit can meet a fault that is old.

## A count of allocations

`TestFieldsTakeNoMemoryForEachName` counted 102 allocations under the race detector, against a limit of 100, and failed a whole run. It had failed so before, and taking the mean of 20 runs had only made that rarer.
`testing.AllocsPerRun` counts the whole process, and we take the extra ones to be those of goroutines that other tests of the package had started. Such noise only adds, so the three tests that count allocations now take the least of ten runs, with their limits unchanged.
A function that allocates for each name does so in every run, and still fails.
