# A `vouch` that was not needed counted much later

**Found by** the independent tester of interrupted commands (cuts-4).

**How it showed.** `vouch` ran at a ready node. Later that was paused and replaced. It woke cut off, and served a record that its successor had deleted.

**Cause.** The node looked for the word only when its lease was due for renewal. That of a paired or busy node never is, until it is cut off.

**Fix.** The node looks whenever it tends its lease, and so uses the word up. A word counts only if the last look was less than a lease ago, which covers a pause before the look.

**Cost.** A word that is given to a node which has been paused for 10 s must be given again.

**Test.** The story `needless-vouch`. All three of its runs found the old records without the fix.
