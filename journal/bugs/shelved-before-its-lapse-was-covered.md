# A record that was shelved right after its embargo was never found

**Seen.** A complete answer left it out, with its archive not eligible. One seed in 260 of `sim.TestFollowing` showed a manifest that did not cover it.

**Cause.** The publisher reads lapsed records in the background, from the head's own segments. If a hand-over came first, as behind a long fold, it found none, and dropped the embargo from the manifest.

**Cure.** `Snapshot.Lapsed` also covers the shelved segments with such an embargo. The publisher widens by their outline, and folds their words.

Test: `sim.TestARecordThatIsShelvedRightAfterItsEmbargoIsInTheManifest`.
