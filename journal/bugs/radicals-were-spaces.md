# Radicals were taken for spaces

**Found by** the independent tester of meaning (meaning-6).

**How it showed.** `海水` missed text from a PDF that had U+2F54 for 水. Pasted as `q`, that text found every 海.

**Cause.** Symbols are sifted out before they are decomposed, and Unicode classes radicals as symbols.

**Fix.** Tokenizer 4 reads the 214 Kangxi radicals, and the whole characters of their supplement, as those characters. It is handled as [Cherokee](cherokee-case.md) was. Earlier terms serve every other search, and summaries and sketches rule nothing out by such a character. The other words of its phrase still count.

**Cost.** A search for only such characters asks every archive. For a search with one, members on the other side of the upgrade are missing as `unsupported`.

**Test.** `words.TestARadicalIsTheCharacterThatItStandsFor`, `index.TestRadicalsAndLongStringsAreFoundInSegmentsOfTheLastRelease`, `manifest.TestNothingIsRuledOutByARadicalThatTheLastReleaseDropped`.

**What was rejected.** The same for `㎞`, `ⓞ` and the iota of `ῃ`. Any Latin or Greek word could then be missing from a summary, so those need a new version of summaries. [Second readings](../tokenizer.md#second-readings-version-5) have since mended them.
No change to queries alone can mend them. `20㎞`, `20㎏` and `20` are all stored as the word `20`, and `ⓞⓘⓛ` as none, so segments and word filters rule out `20km` and `oil` before any record is read.
`ῃ` is stored as `ηι`. A query could try an iota after each α, η and ω, but would then find `και` for `κα`.
