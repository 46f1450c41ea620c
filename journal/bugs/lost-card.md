# Nothing wrote a lost `card.json` again

**Found by** the independent tester of the operator's tools, as a lead.

**How it showed.** The manual said that the card was not needed after admission, and left it out of the files to save. Without it `mirror init` and a new charter could not be run.

**Cause.** Only `node init` wrote it, together with a new key.

**Fix.** `tidewater node card` writes it from the key and the settings, as `mirror card` does for a mirror. Such a card never calls the node new.

**Cost.** None.

**Test.** `TestALostCardIsWrittenAgain`.
