# A node that was killed at 400 records a second spoiled searches for words

**Found by** the independent tester of known bugs (seeds-14, K166).

**How it showed.** With 20 new words in each record, 5 of 8 kills at 540 to 800 records a second got every search for words refused. The manual promises 2,000.

**Cause.** A manifest lists 8,192 keys outside its tiers, which is 140 such records, and a version comes at most twice a second. Addenda also kept to one old stack for as long as versions came faster than keepers' 0.6 s, until its list was full.
And if a version was signed just before a write's round, witnesses got that, with layers that had not left.

**Fix.** Further keys go into two optional parts that only addenda have: a list, and a Bloom filter of 80 KiB that takes the list in when it is full. Addenda name the last stack that keepers have had their time for. If the version names a later one, witnesses get an addendum to the version before it, which costs no second version.

**What failed.** We tried the same parts for [bulk loads](down-node-spoiled-words.md) (K165), and took that out. One of four real nodes took bulks of 5,000 and was killed. Each row is one run, on busy cores.

| Load | Seconds before, and with it | Searches for absent words that were refused, of 100 |
| --- | --- | --: |
| 20,000 records with 3 new words each | 0.4, 0.9 | 1 |
| 100,000 of those | 1.6, 2.4 | 100 |
| 200,000 with 20 words of 30,000 | 5.9, 13.8 | 100 |

The second fills any filter that a manifest has room for. The third was not traced. A version that is signed after the last addendum lacks the parts, and in the simulation kills 0.6 and 0.8 s after a bulk still spoiled searches.
So it halves the speed of all loads, and spares only small ones, at most moments.

**Cost.** At such rates a witness is sent 3 bytes for each new key, and up to 13 once the filter is in use. At 2,000 such records a second, up to 7% of absent words pass. A planner of 0.4.0 skips the parts, and refuses as before.

**Test.** `manifest.TestAddendaRuleOutAbsentWordsAndNoOthersAtTheHighestKeyedRate`, `manifest.TestWitnessesGetNoVersionWhoseLayersMayNotHaveLeft` and `sim.TestANodeThatIsKilledAtTheHighestKeyedRateIsRuledOut`.
