# A search that was not UTF-8 lost its letters

**Found by** `.ci/deep/fuzz`, in `FuzzPlainWords`.

**How it showed.** `café`, typed in Latin-1, was sent as a search for `caf`.

**Cause.** Each byte that is no UTF-8 became U+FFFD, which parts words.

**Fix.** The commands refuse such words and conditions, and name the cause. It costs nothing.
The fuzz test also expected a phrase to keep typographic signs, which the commands replace on purpose. It now expects their plain forms.

**Test.** `TestASearchThatIsNotUTF8IsRefused`.
