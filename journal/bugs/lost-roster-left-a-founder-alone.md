# A founder that had lost its stored roster ran alone

**Found by** the independent tester of disks. 3b1e79d has it too.

**How it showed.** A founder began alone and admitted two members. It lost only the file `roster`, and started while they were down. It called a search `complete` over one member, gave 404 for their records, and took a write with no witness.

**Cause.** The node fell back to `roster.pem`, and nothing compared that with its data, which named the others.

**Fix.** A node that is alone in its roster does not pass its check while its pledge or its wards name members that the roster never had, unless a change of stewards that the data has not yet noted explains that. A member that dials it brings the steps back. In a larger roster the other members already show a later one.

**Cost.** A founder that a takeover leaves alone needs `vouch` if it is killed in the moment between its first check and its next pledge.

**What failed.** We first meant the rule for a roster of any size. It would have made members wait for `vouch` after giving up a side of a fork, as the manual tells them to.

**Test.** `witness.TestAFounderThatLosesItsRosterDoesNotRunAlone`, and the story `stewards-leave-a-founder-alone`.
