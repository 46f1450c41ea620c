# Case counted in Cherokee

**Found by** the independent tester of searches (search-8).

**How it showed.** `q`, `keywords` and `CASEI` each missed the other case of ᏣᎳᎩ.

**Cause.** The library's case folding swaps the two cases of that script.

**Fix.** `words.FoldCase` puts Cherokee in small letters afterwards, which makes tokenizer 3. It differs from 2 in nothing else, and a test pins that. So the difference is kept to searches that have a Cherokee letter:

- A query names the earliest tokenizer that serves it. Members of different releases answer each other `unsupported` only for Cherokee.
- A segment's earlier terms serve every other search. For Cherokee its records are read until it is rebuilt.
- Summaries keep their version, and nothing is ruled out by a Cherokee word or tag. A census keeps the library's folding, and rules out no `CASEI` of Cherokee.

A new version of summaries would have been simpler. But each large node would have matched anything until it was rebuilt, and no planner could have ruled out a member of the other release by any word.

**Cost.** Each segment's terms are rebuilt once, in the background; meanwhile counts by tag read its matching records. A search for Cherokee alone asks every archive.
A planner of an earlier release still gives wrong answers for Cherokee, and may rule out an upgraded member for a word that was typed in small letters.

**Test.** `words.TestCaseNeverCounts`, `index.TestEarlierTermsAndColumnsGiveRightAnswersBeforeAndAfterTheirRebuild`, `manifest.TestNothingIsRuledOutByTheCaseOfCherokee`.
