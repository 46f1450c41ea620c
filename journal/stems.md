# Other forms of a word

**Status: current.**

**The problem.** `flood` missed `floods` and `flooding`. Any cure had to leave elimination exact, and stored segments and summaries as they are.

## Options

The figures are for the 246,738 plain words of three letters or more in Debian's `wamerican-huge` 2020.12.07 (SCOWL, by Kevin Atkinson):
`go test ./internal/model/words -run WordList -v -words FILE`.

1. **Store stems beside words.** It needs more terms and keys, and a rebuild of every segment, for all archives whether anyone stems or not. Not built.
2. **Search for the stem as a prefix, and filter the dictionary by the stemmer.** This was the first guess, and the word list spoke against it before it was built.
   9,481 words (3.8%) do not start with their own stem (`study` gives `studi`, `dying` gives `die`), so the shared prefix is shorter than the stem, by rules
   that depend on the stemmer's insides. 4,042 have a stem under four letters, for which summaries have no prefix key; they include `oil`, `bay`, `sea` and `map`.
   Prefix keys also have no times or places, so such a search could outrank no archive by its word. And Snowball joins more than inflections: `universe` and `university`.
3. **Spell the forms out at the node that is asked.** Chosen. Spelling rules propose plurals and participles, and Snowball keeps those with the word's own stem,
   which is what parts `news` from `new` and `hoping` from `hopping`. The search is then an OR of plain words. It is eliminated and outranked by
   the keys that every word has, so its safety rests on nothing about the stemmer, and members need not agree on its version.

A word has 5.8 forms on average and 11 at most; many are no real words, and cost only a look-up. Of 94,735 pairs in the list that differ by a plain
`s`, `es`, `d`, `ed` or `ing` and share a stem, 955 (1.0%) are not joined. Of 320,456 joins between listed words, 48 go one way only.

Those figures are from before the rules [took in more British spellings](bugs/stem-misses.md).

## Phrases

As an OR of phrases, four words would be about a thousand phrases. So there is one new kind of node, `Sequence`, with a choice of words at each place.
The index merges the positions of a choice and goes on as for a phrase, though without the shortcut that reads a whole leaf at once.
The node's tag is required, so a member that lacks it answers `unsupported`. Single words need nothing new of a member.

## Costs left

With English alone, each form is scored as a word of its own, so a rare form weighs more than a common one. A manifest is probed for a limited number of keys,
which a stemmed search uses up about six times as fast; the words beyond that rule nothing out. [Other languages and synonyms](finding.md) lessen both costs.
