# Fewer versions

**Status: current.**

## The problem

At 916b90f9, 260 real nodes under searches and writes spent 28% of their CPU on versions, and 25% on searches. One more version costs every member 80 to 100 µs.
A busy node signed every 9 s, so that a new word was found within 12 s. The promise is 30 s.

**The limit** is one version of each written archive in a lease of 29 s, or 26 a second among 1,000. A pace of 9 s gave 66, and one of 20 s gives 34.

## What was built

| Rule | Why |
| --- | --- |
| From 225 members, 20 s | That is where the old pace reached its cap |
| A smaller alliance goes five times slower while it is short of CPU | With CPU to spare, freshness is free. A node goes by its own lag, so no other member can slow it, and it remembers a shortage for five minutes, since the cure hides the cause |
| A change is pressing after 45 s of quiet, and a busy node's versions travel only in the rounds | Without that, every version counted as pressing. Frames went from 8.8 to 15.2 a second, and nothing was gained |
| So is a version that confirms a roster, or follows a restart | Searches can be incomplete until it arrives. In the rounds alone, one took over 5 s among 270 members |
| A pace counts from the last beat, and not from the first write after it | That was up to 3 s more, of the 9 that are left |
| A slot is never taken within three quarters of a pace of the last | The pace shortens once news takes over 6 s to spread, and each change of it moves the slots. At 9 s that took a spread of 17 s, and so never happened |
| A thin line signs at most every 9 s | It is half of the cure for a busy geostationary member. The other half is fewer rounds with its witnesses |
| Beside a running member of 0.5.0, 9 s | That release takes 20 s for quiet, and its long writes give up on witnesses whose beats are 15 s old |

## What 9 s of lease must hold

A node that stops just before its next version is silent 9 s later. Until its witnesses have listed it, it may match anything, and **every** search is incomplete.
Witnesses looked every 3 s, and then called it and waited 3 s more, so a listing took 6 to 9 s, and then went at a busy node's speed. Now they look exactly 3 s after they last heard it, and a listing is pressing.
In the simulation, a node that stopped with a beat of 20.2 s was listed at a planner when that was 25.9 s old, and its last addendum came at 26.4 s.

**Wrong guess: that the test's failures showed that gap.** Three of its 272 searches were incomplete, with the old pace too. The ten nodes that it stopped were neighbours in the roster, and a planner asks up to eight neighbours for the date.

## When a version takes 20 s to spread

`sim.TestVersionsThatSpreadSlowlyCostAsksAndNoMatch` has 100 members, of which ten are busy, and suddenly adds 5 s to each hop of gossip. A search for a word that nobody has asked no archive before.
It asked 2.5 in the first 30 s, and 0.2 in the next, by when the owners had shortened their pace. Every answer was complete, and every word was found 30 s after its write.

## Not taken

| Idea | Why |
| --- | --- |
| No burst in a large alliance | An idle one has no need to make a second write wait 20 s. The burst ends at 7 versions a second |
| Deleting the haste of an idle network | It is what lets a small alliance spread a version in milliseconds |
| The owner says whether a version is pressing | A head that is signed by RSA has little room, and relays can tell |
