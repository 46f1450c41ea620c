# A witness that had to wait was asked without pause

**Found by** seeds 2726, 3099, 4306 and 51036 of the simulation's `TestMirrors`, which reached its limit of 150,000 events.

**How it showed.** After many losses of power, members sent each other several times their usual messages for 20 to 30 s. The simulation follows signed messages with further faults, so those runs fed themselves.

**Cause.** A witness that has lost power [answers, but stores nothing new](clone-outran-the-lease.md). Five retries took any answer for a reason to begin again, or had no pause that grew.

| Who repeated | Before | Now |
| --- | --- | --- |
| An owner its addendum | At each echo, and 250 ms later | Once a second, or at once if the witness has restarted or begun to vote |
| An owner its tell | Three times after each of the witness's calls | Once a second |
| A newcomer its poll | Twice a second, for 20 s | A member that keeps giving one answer is asked less often, down to once in about 2 s |
| A mirror with no lease its inquiry | Four times a second | The pause doubles, up to the usual second |
| A starting node its first poll | At once, after each witness's answer | Only when it may add its claim |

**Wrong guess.** We had blamed the [handover of every pledge](stop-in-a-change-of-pledge.md). Tells with a pledge and addenda were under a tenth of these runs' messages; polls and their echoes were up to half.

**Cost.** After such a wait, a newcomer may take its first write 2 s later, and a witness or a mirror may serve up to 1 s later. No message changed.

**What remains.** The limit can still be reached by sheer faults. Seed 1001664 of `TestSeeds` restarted 26 nodes 680 times, needed 152,059 events and broke no promise. The last row above mended it only by changing its history.
A quiet alliance of ten with mirrors takes about 300 events a second, mostly for the mirrors' leases. We left those, since asking less often would cost availability.

**Test.** `sim.TestAWitnessThatMustWaitIsNotAskedWithoutPause`. Among seeds 1 to 2,000 of `TestMirrors`, the busiest fell from 134,000 events to 116,000.
