# Newcomers polled every member for 20 s after a loss of power

**Found by** seed 363488 of `TestSeeds` at 12dbc60a, as "a storm has made 90445 more events than usual".

**What the count was made of.** We first suspected the latest fixes, and counted the events of 24 seeds of `TestAbsences` and 64 of `TestSeeds` by task and message. No large class had grown since 0.6.0 by more than an eighth, and the four largest by at most 4%.
The seed's history had moved. It now admits 26 members and has 686 starts, where it had 21 and 595. Its faults made 120,000 of the 150,000 events that a run may have.

**Cause.** In the 20 s after the last fault the members made three times their idle events. A newcomer writes only once every member has shown that no other process with its key can be on an earlier roster, which none can for 20 s after a loss of power.
Each newcomer asked each member every 2 s throughout, though no answer could end its wait while one member held it up.

**Fix.** Once a member has given the same answer for 4 s, the newcomer asks only that one, until it answers otherwise or falls silent. The seed's history is the same until after its last fault, and the next 35 s have 21,700 events, for 29,100.

**Cost.** Such a newcomer writes about 1 s later among 16 members, since it must then ask the others again. The longest wait is as before.

**Wrong guess.** At first any member that had once been stuck counted. They were then asked one after another, which took 4 s more.

**Test.** `sim.TestNewcomersWaitForOneMemberAtATime`: 802 messages in 6 s, for 1,018.

## What is left

That seed ends about 2% under its budget. Seed 1021488 of `TestAbsences` failed in the same way at 12dbc60a, with one newcomer, and this does not cure it: it passes since its history has moved again.
It had 199 starts among 17 members where 0.6.0 had 79, at 590 events each where 0.6.0 had 850. We found no step that breeds. The limit on storms counts its prelude's 29,000 events, which the budget does not.
So a seed that draws many restarts of everybody can still run out of events, as [nine did in the deep run](seeds-of-the-deep-run.md). Two fifths of the events are ticks of the witness, and half of those are timers that are set again for the same moment.
