# End-to-end tests under a virtual clock

**Status: current.**

## The problem

CI failed on four of five changes, several times because a test of real processes assumed a speed that nothing promises. And those tests were slow.
They were thought to wait and not to compute: on one quiet core the program's 177 had taken 184 s of CPU. On four cores of a machine whose host took a fifth of its time, they took 672 s, half of it in the kernel.
One start of the program cost 43 ms there, and a test that waited for a line of `status` started it again after every 20 ms.

The limit is the work of the nodes and commands themselves, with no process to start and no time to wait.

## Options

| Option | Outcome |
| --- | --- |
| More tests at once | Kept for the tests that stay real: eight. It saves waiting, but no CPU, and each test gets less of a core |
| Make `node/harness_test.go` a package | Not built. It replaces the whole mesh, so it has no TLS, relays or check for twins, and no `serve`, API or command. Every test would have been written again, and each new one would have had to prove itself as strict. It stays for what only it does: lost messages and lost power |
| A faster clock for real processes | Not built. It is a slower machine, so more tests would fail by chance |
| Link the whole program into the test, and replace only its sockets | Chosen. A test keeps its body, and can still run on real processes |

## How it works

`synctest` moves its clock only while every goroutine waits for another. A file is no obstacle, since time just stands still while the disk works. A socket is, since its reader waits for the kernel for ever.
So the program opens every socket through `base/sockets`, and `testing/virtualnet` gives it Unix sockets that never block, whose ends wake each other by channels. `transport/peer` reads those with its raw system calls, unchanged.

Each such test runs in a process of its own. Several bubbles in one process would share HTTP's pool of connections, the working folder, the environment and a few global clocks, and a channel that crosses bubbles is fatal.
`synctest` allows no subtests, so the bubble runs `testing.M` itself, whose tests may have them.

The product changed in three places. Its commands became a package. The port for clients serves a listener that is not the kernel's as it serves a forwarded request. And a process remembers which folders it has claimed, since the kernel does not show it its own locks.

## What it does not show

- **Kills and pauses.** A goroutine can be neither killed nor frozen. A copy of the folder at a quiet moment could stand for a kill, but the dying node would take virtual time to stop, and never die amid a write. So these stay real, and they are two fifths of the slowest tests.
- **What the kernel says of a client:** when its request arrived, whether it has its reply, and who it is. Tests of deletes that wait, of proxies and of visitors stay real. Some of them pass under the virtual clock, which proves nothing.
- **Order by the clock.** Two steps with no wait between them happen at one instant. One test of syncs that overtake each other failed under the virtual clock, for a cause that was not found, so all of that file stay real.
- **Signals, subprocesses that last, and commands side by side.** The harness fails such a test, and says why.

It is not deterministic: goroutines still run in any order.

## Is each test as strict?

Eleven faults were planted, one at a time: the last record or the last delete of each write is acknowledged and dropped, or one command does nothing and succeeds. Each test ran under the virtual clock until one of them failed it, and then on real processes with that fault.

Of 190 tests, 180 failed both ways, and 177 of those at the same line. The other ten stay real: nine were failed by no fault, within a limit of 60 s a run, and one only under the virtual clock.

| Package | Virtual | Package | Virtual |
| --- | --- | --- | --- |
| `testing/sourcetest` | 98 | `testing/remedies` | 9 |
| `command` | 50 | `testing/hiddentest` | 5 |
| `testing/recipes` | 18 | | |

These faults are coarse. They show that a test's checks still bite, and not that it meets every race that it met before. So `.ci/deep/linked` still runs them all on real processes.

## What it costs

On the same four busy cores, once each: 53 tests of the commands took 37 s together and 75 s of CPU, or 1.4 s each, where the whole package had taken 3.8 s each on real processes. Those are not the same tests, and no pair was timed alternately.
107 tests of `sourcetest` took 91 s of CPU, and 19 recipes 64 s. A test that loads many rows gains little, and nearly half of what is left is the kernel's work.
Time stands still during each sync, so syncs of different moments cannot overlap: one model test took 25 s, and beside a very busy disk had not ended after 350 s. Files in memory would cure that.
