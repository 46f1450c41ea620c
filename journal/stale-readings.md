# An overload judged by stale readings

**Status: current.**

## The problem

`TestOverload/crowd` had one late reply at four times its rate, and `few slow 3` was still overloaded 5 s after its load had fallen. Both had passed at 6bbe38db.
We did not bisect. `few slow 3` passed when its earlier phases were left out, yet had a reply of 1,223 ms in the seconds that the test does not judge. So it had been passing by luck.
We traced the slowest searches, each node's line, and the price in every 200 ms.

## Causes

| What we saw | Why | Now |
| --- | --- | --- |
| The price of a crowd swung from 2 to 6 every 2 s. At its top a third of the cores were idle, and after each trough the busiest nodes starved | A report counted for a second, and a high price leaves few messages to replace it | No report older than 100 ms counts for more than the highest newer one |
| A node with a lag of 300 ms had one thread, and was serving asks ahead of its searches | With no core it took no readings, so its means fell to zero | A line that has not moved for 80 ms, after a wait of 20, makes work give way and borrows threads. The time that work stood back counts as a wait |
| Waits of up to 790 ms at the start of a surge | A write, or 10 ms of asks, ran just before the machine filled up. A second write then passed as if among writes alone, since the first search was still behind it | Such a node is starved until its line moves. Among writes alone, work stands back once a second if it has had to wait |
| After the overload a slow node had 8,000 pieces of work in its line, and searched its store for asks that were seconds old | An ask's budget ran from when it was read | The link says how long it lay. It is turned away past its budget, or past half in a standing backlog |

An ask's deadline itself is not moved. Deletes are held by it, and the time of arrival comes from the kernel's wall clock.

## Measurements

All are simulated. `small crowd` leaps from no load to four times its rate for 7 s, on seeds 1 and 2. Each row adds to the last.

| Rules | Leaps | Good a second: first 3 s | then | Longest wait for a core, ms | Slowest reply, ms |
| --- | --: | --- | --- | --- | --: |
| As before | 2 | 708 to 819 | 1,077 to 1,094 | 429 to 565 | 705 |
| Old asks, and a line that stands still | 4 | 725 to 756 | 1,004 to 1,100 | 360 to 620 | 661 |
| Longer loans, by the lag and after a large write (not kept) | 4 | 738 to 826 | 1,120 to 1,186 | 439 to 790 | 939 |
| Old reports capped, in four variants | 8 | 987 to 1,095 | 1,247 to 1,385 | 380 to 761 | 839 |
| The rules for the start of a surge, in place of those loans | 16 | 1,002 to 1,080 | 1,236 to 1,366 | 286 to 553 | 702 |

The cap on old reports gives nearly all of the gain in goodput. `crowd` went from 1,153 and 1,620 good to 1,551 and 2,289, with a slowest reply of 609 ms for 866.
The line of `few slow 3` is empty within 3 s of the 5 allowed. Its slowest reply took 792 ms, of 850 allowed.

**A late reply is not impossible.** That plant's worst node gets a tenth of a core, and spends nearly all of it on refusing 400 writes a second. Its line grows for as long as that lasts.
The plants of 1,000 members, and an overload of real nodes, were not run.

## What failed

- **Half the proportional gain** gave 20 to 40% more goodput in the first 3 s, and waits of 760 to 870 ms.
- **An integral that falls slowly at first** took `crowd` from 1,688 good to 1,930. Beside the cap it gained nothing.
- **A planner that spares a member which has just said `busy`** cut that member's line by a third. As [before](small-overloads.md), asks were not its main burden.
- **An allowance for stalls** is in [that bug's entry](bugs/a-burst-is-priced.md).

## The cost of the simulation

Its profile is flat, and mostly the product's own: answering 21%, planning 27%, collection 7%. The heap of events took 4% in following pointers, and now holds values.
