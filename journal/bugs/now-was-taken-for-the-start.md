# A cursor for now was taken for the start, and hid deletes

**Found by** the independent tester of cursors (cursors-1).

**How it showed.** A follower that began while an archive was empty, or down after its first write, was not told of its deletes.

**Cause.** The fix of guards-8 lists no deletes to a reader at sequence 0. A cursor for now can have that place too.

**Fix.** Such a place has a `Lapsed` of 1, which 0.4.0 can read too. Only the true start leaves deletes out.

That left two faults. A reader whose archive was missing, with no known write, was told the ids of records that had been hidden before it began. And a member that was admitted between a cursor for now and the search that made its copy was read from its start, so its deletes were missed.
Both readers may have any of the archive's records, or none. Their place is now *unknown*, with a `Lapsed` of 2. From there an archive names its deletes, but gives a 410 if one of those is of a record that is hidden, or was when it went.
A cursor for now is marked as `Initial`, in a field that 0.4.0 passes over, until its first page under a roster that is not in doubt. A member that it has no place for gets the unknown one. So does one that may have been renumbered.
A removal is now told to every reader who is not at the start, since one at an empty archive's place may have searched it since.

**Cost.** An empty archive takes about 8 more characters of a cursor. From an unknown place, an archive that has hidden a public record, or has forgotten any change, gives a 410, which stops `watch`. So does the removal of an empty member. An archive of 0.4.0 names hidden ids to any reader, and a node of 0.4.0 drops the mark.

**Not chosen.** The unknown place for every newcomer: each admission of an archive with a past would stop every `watch`. Telling the changes since a time: the lists of the gone have no times, and two clocks would decide what is skipped.

**What is left.** After a node that lacked an admission, a newcomer's place is that of an empty archive, and so names earlier hidings. The unknown place was tried there, and cost no seed of the first 700 of `TestFollowing`. It was dropped, since it answers plain lag with a 410, which that test's judge forbids. A missing archive's place is that of its last known manifest, so what it hid between that and the cursor is named too.

**Tests.** `store.TestAReaderWhoBeganAtAnEmptyArchiveIsToldOfItsDeletes`, `store.TestAReaderAtAnUnknownPlaceIsToldOfNoHiddenRecord`, `sim.TestACursorForNowHasAnUnknownPlaceInAMissingArchive`, `sim.TestAReaderIsToldOfAMemberThatJoinedBetweenItsCursorAndItsCopy`, `sim.TestAReaderWhoBeganAtAnEmptyMemberIsToldOfItsRemoval`.

**Expected to fail.** `planner.TestKnownCursorThatIsToldOfEarlierHidingsAfterANodeThatLagged`.
