# A long letter from a member of 0.3.0 could cause a panic

**Found by** `FuzzPieces`, before any release had the bug.

**How it showed.** The fuzzer made a piece that the header of 0.3.0 allows, and the receiver panicked. By the same cause, a lost piece could have been restored from the wrong ones during an upgrade.

**Cause.** From nine pieces on, the new format has fewer parity groups than 0.3.0, which has one for every four. Both formats had come to share the new rule, so a parity could lie beyond the room made for it.

**Fix.** A cut knows its format, and links to 0.3.0 group pieces as that release does. Links between newer members are unchanged.

**Cost.** Not measured. Long letters to 0.3.0 carry as many parities as they did in that release.

**Test.** The input is kept with `link.FuzzPieces`. `link.TestALetterSurvivesAnyOrderAndWithParityOneLossInEachGroup` had passed because both ends shared the wrong rule, and now counts the parities.
