# Layers without bursts: a tree of keepers, and tiers that two machines share

**Status: current.**

At [a billion records](full-size.md), two machines lost power, and 6 and 75 s later the networks of two others jammed. We guessed at a burst of layers.

## Was the guess right?

**For the first jam it fits, and the burst is real.** That machine had the mirror of the largest live archive that lost its node, with 2.1 million records. Each machine of an archive built its own tiers, with its own salts.
So the new leader named a stack that no keeper held, and all 250 keepers asked it for 256 KB at once. It could answer with 32 MB at once and 32 MB/s after that, and sent the tier five to ten times.
We have no counters from that machine, so that this burst began its jam is still an inference.

**For the second it is wrong.** That machine had no mirror of any lost node. It did have the only machine left of one archive. We did not find its trigger.

The other suspects, by reading: groups follow the roster, so nobody fetches anything when a keeper dies. Only nodes keep layers, and among 256 or more only their duties.
An announced fold went to one keeper of each group first, but the others turned to the owner after a third of its time. The first fold after a load is not announced, and was as bad as a take-over.

## The result

`bench/take-over.py BIN DIR 2100000`: 256 real nodes, which give an archive as many keepers as 1,000 do, so nothing needs scaling. One has records and a mirror, and takes 100 records a second.
Its tier is 52 MB, and 34 as sent. The loopback had MTU 1,500 and no delay. All shared four cores, which starved them. Each column is one run.

| Sent by the machine that leads: MB of layers; thousands of TCP segments of all kinds | Before | With the tree, and no copy yet | With the copy |
| --- | --: | --: | --: |
| After the load | 184; 145 | 34; 27 | 34; 65 |
| The same, in its busiest second, MB | 50 | 4.3 | 4.5 |
| After a take-over | 351; 261 | 95; 66 | **2.3; 5** |
| After the node's return | 203; 148 | 52; 79 | **3.8; 9** |

Writes alone cost about 1 MB in such a time, which is 40 to 60 s. The first two columns were watched for somewhat longer, and lose the segments of connections that closed.
Their peaks after a take-over were spoiled by a fault in the script, and are left out.

The middle column was not planned. On those cores the mirror had not made its copy 107 s after the node's fold. In the last run it took 36 s, and among 8 nodes 30. The script now waits for it.
We do not know why the middle column has nearly three copies. Probably starved parents timed out, and their children went to the owner.
Beside layers, a leader sent up to 23 MB for the register, and under 3 for anything else.

## What was built

| | |
| --- | --- |
| **A tree for each owner in each group** | The root fetches from the owner, and each other keeper from its parent. It follows from the roster, so it needs no message. Parents that are down or on a poor line are passed over |
| **"Later"** | A source that is busy, or is still fetching, says so. Before, that looked like a lack, and the keeper went round all sources. One that says so for twice the tier's time is given up |
| **4 MB/s each way, in bursts of 0.5 MB** | A layer counts for less from 8 MB on, down to a quarter, and then comes up to four chunks at a time. Small answers have a reserve |
| **No chunk twice within 8 s** | A keeper that asks again is behind a full queue. Transfers are pulled, so they slow as round trips grow. They do not heed the price of searches |
| **The follower copies the leader's large tiers** | It takes the files with their checkpoint, which names what they cover by a position in the log, and builds the rest from its own store. So a copy is as safe as a restart. It leaves their folds to the leader |

| Not taken | Why |
| --- | --- |
| Keepers hold the stacks of both machines | Twice the memory, which is near its limit |
| Both machines build the same tier from one salt | They fold at other moments, and have purged other deleted records |
| The new leader fetches its tiers from the keepers | It would match any word meanwhile, and the burst would come inwards |
| Copy every tier | The follower would read its store again for each. Tiers of under a 64th of the records are left out |
| A chain that passes on parts of layers | Quicker, but a layer can be checked only whole, so one faulty keeper would spoil all behind it |
| The source holds a request until it can answer | A keeper has only four under way |

A tier can confirm a guess at the words of a record that was since purged or hidden, and the two stores count such events differently. So a machine that has had either takes no copy. Its take-over is that of the middle column.

**Wrong guess: asking again is cheap.** When 56 owners spread at once over round trips of 500 ms, in virtual time, requests that got "later" took all four places. It took 32 s, and owners sent 1.6 MB each.
Counting such a request as an eighth gave 14 s and 1.0 MB.

## Ten billion, and sixty

One tier takes 23 to 24 bytes a record at a million, 12 to 13 at 4 million, and 6.3 to 8.7 at 17, in two archives. About 68% of that is sent.
**The rest is on paper:** each further fourfold takes off 30 to 45%, and short lists 28%.

| After a load | A billion | Ten billion | 60 billion |
| --- | --: | --: | --: |
| Kept by a member, GB | 0.14 | 0.49 to 0.53 | 1.3 to 1.7 |
| Seconds to fetch all that, if it came at once | 22 | 80 to 86 | 220 to 280 |
| The largest archive's tiers, GB | 0.2 | 1.0 to 1.5 | 4.9 to 8.2 |
| Seconds for the slowest owner to send its own | 30 to 35 | 52 to 61 | 265 to 333 |

Three hops down the tree add up to about 30 s. A later fold moves at most one tier of 270 million records, in 20 to 30 s.
Archives that grew by writes have about 40% more. At 60 billion that is 1.7 to 2.3 GiB, so **the limit of 2 GiB is not assured.**

## Why a search grew dearer over ten minutes

On the real machines, requests rose from 41 to 51 and KB from 127 to 170. These are from `tidebench requests`, seed 8821.

| | After 25 s of writes | After ten minutes | Always merging tiers of under 256 records | Merging at a quarter as many records above |
| --- | --: | --: | --: | --: |
| Contenders, in a sample of 32 archives of a billion | 24.0 | 23.5 | | |
| 256 archives of 4 million: proofs for `rare`, KB | 45 | 55 | 50 | 50 |
| For `place` | 64 | 83 | 78 | 77 |
| Layers that a member receives, KB/s | 10 | 27 | 30 | 34 |

**The bytes are fresh tiers.** A loaded archive has one tier, and a busy one several, each with a page in every proof. That grows with the logarithm of the writes.
Merging sooner takes 6 to 9% off proofs, for 13 to 29% more layers and more of the owners' CPU. That would spare about 4% of all bytes at 2,000 searches a second, and lose on thin lines with few searches. We left it, in `experiments/eager-merges`.

**The requests are not:** bounds are as tight after ten minutes. Both long runs had jammed machines, whose missing proofs and replies cost asks. That is our guess, and is not shown.

**Gossip was not lowered.** By reading, its 64 KB/s are two feeds, since a mirror with clients gets every version from its node.
