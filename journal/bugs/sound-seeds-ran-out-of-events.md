# Sound seeds of the simulation ran out of events

**Found by** the tester of fresh seeds (`TestMixed` 9100815), and by developers (`TestUnpaired` 110, `TestMirrors` 175).

**How it showed.** A run was "given up after 150000 events" in its last checks, with no wrong answer. Any change to the product could push one of CI's seeds over.

**Cause.** The limit counted neither mirrors nor time. It was set at four times the busiest run, before there were mirrors. Seed 110 has 21 machines for 243 s, at 30 events a second each.

We first suspected the latest fixes, and counted the events of 80 seeds by task and message.

| Events a second for each machine | At 4334e797 | At 52b1e4a7 |
| --- | --- | --- |
| Paired mirrors | 19.1 | 20.0 |
| Mixed faults, unpaired | 19.4 | 20.0 |

The busiest runs had 124,109 and 129,185 events. No task or large class of message grew by more than a fifth. Only one kind is new, and is under 1% of all: a replaced mirror with an old roster offers its steps whenever it is refused, in case it is across a fork.
The simulation does that for each message, and a real link for each dial.

**Fix.** `sim/storms.go` still fails a run from 150,000 events on, but only if it is 75,000 ahead of 30 events a second for each machine. Quiet time earns nothing in advance.
A run of under 2,500 machine-seconds so has the same limit as before, and a longer one more. Seed 110 is at most 47,577 ahead. Faults and load are unchanged.

**What failed.** The excess alone as the limit. Faults may breed for the first 75,000 events, and seed 1001664 of `TestSeeds` gets 84,725 ahead by 650 kills, with 135,576 in all.

**Test.** `sim.TestAStormEndsARun`.
