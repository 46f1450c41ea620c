# Finding all reports of a subject

**Status: current.** [Suggestions](suggestions.md), [records with no position](unplaced.md) and [photographs](photographs.md) have entries of their own.

**The problem.** "Complete" was true of the words that were typed. In a trial with captions in four languages, an English noun found 28% of the right ones, and a Czech noun 20% of the Czech ones.
Only the map said why a record matched, by a tokenizer of its own that had fallen behind.

All three cures happen at the node that is asked, and turn the search into plain words. No segment, summary or required field of a message changed.
A planner of this release gave complete answers to such searches from two archives of 0.5.0. A plain search allocates as much as before (`BenchmarkSearch` of the API and the planner).

## Match and snippets

With `match=any` all terms side by side are alternatives, and not only plain words. The command line and the map quote each word, so the narrower reading would have done nothing for them.
A negated term is no alternative, or `oil diesel -drill` would match nearly everything.

Offsets cannot come from the folded text, which decodes references and may add a second reading. `words.Locate` grows a position for as long as the tokenizer reads it as one, so it has no rules to keep in step.
The map's own marking is gone.

We first meant to mark within the planner's check. That would have put a cost and a field on every search's path, and a search that a mirror plans would have had to send its snippets back. They are made as the reply is written instead.
That work is outside the deadline, so it has budgets. As first built, a budget for each record allowed 40 ms on dense French, and so 40 s for a page of 1,000. A page now has 1 MiB, and a count of comparisons.
A caption takes about 17 µs, and text without a word of the search 13 ns a byte (`BenchmarkSnippet`, on a busy machine). A page of 1,000 NOAA spill reports took 113 ms with snippets, for 30 without.

## The thesaurus

| question | chosen | why not the other |
| --- | --- | --- |
| Do sets chain? | No | `bank` would join `shore` and `lender` |
| A term within a phrase | An OR of whole phrases, with single words merged into choices | A new kind of node would be `unsupported` at 0.5.0. The price is a 400 for a long phrase with many terms of several words |
| One weight | Each equivalent gets the weight of the commonest, and a phrase's words equal parts of it | Adding up their frequencies too needs a new scorer at every member. So a record with two equivalents scores twice |
| Reading RDF | Our own readers of Turtle and RDF/XML, both fuzzed | A library was wanted. `knakk/rdf`, `rdfkit-go` and `goRDFlib` were not to be had, and Gonum reads only N-Quads. On the 83 Turtle files of Debian's `lv2-dev`, and Raptor's RDF/XML of them, both give the 2,370 texts about named nodes that Raptor gives. They have not met W3C's test suites, nor a published SKOS vocabulary |

The mark of equivalence is an optional field of a query, since a mirror may plan for its node. A mirror of 0.5.0 skips it, and weighs each word by itself.

100,000 terms load in 0.12 s from CSV, 0.24 s from Turtle and 0.51 s from RDF/XML (`BenchmarkRead100000Terms`, three turns on a busy machine).

## Other languages

As in [English](stems.md), paradigms propose forms and Snowball confirms them. A folded word has lost its accents, so the stemmer is given the root with each ending as it is written.
Go's Snowball library has no Czech. Russian is the richly inflected language that it confirms; Czech has paradigms alone. Russian and Spanish are not measured, for want of captions.

`experiments/recall` measures on the 29,000 captions of Multi30k (Elliott and others, 2016 and 2017; Barrault and others, 2018), by the plain matcher and not through nodes.
A picture is right if its English caption has the noun. The nouns are model-written. The peer is Lucene 8.7's analyzer for each language, which OpenSearch wraps; OpenSearch itself was not run.
The 24 nouns of `unseen.csv` were measured once, after the last change. Each cell is recall / precision in %.

| | own word | with `stem` | Lucene | English word, `synonyms`, and `stem` in all four |
| --- | --- | --- | --- | --- |
| English | 87 / 100 | 100 / 93 | 100 / 93 | 100 / 85 |
| German | 65 / 96 | 74 / 96 | 74 / 95 | 75 / 88 |
| French | 73 / 80 | 83 / 65 | 84 / 79 | 84 / 64 |
| Czech | 23 / 95 | 76 / 89 | 66 / 90 | 78 / 83 |

- Recall is within a point of Lucene's, or above. **Precision misses 90% in French and Czech.** French is 80 before any stemming, since `marché` and `marche` fold alike, and the verb's forms then add to that. On the 12 coastal nouns all four have 92 or more.
- With the thesaurus the mean is 84%, but **German and Czech are under 80.** We take compounds and other words for the same thing to be most of the rest, and did not count them.
- The first list meant as unseen, now `second.csv`, gave Czech 65 against Lucene's 72. The change of `ů` to `o` was missing. With it that list gives 78.
- Terms have no language, so the Czech `les` matches the French article. French precision on `second.csv` falls from 74 to 58 with the thesaurus.

A Czech word has 24 forms on average and up to 44, and a pruner has 64 keys. Two nouns in two languages ruled out no archive. Past 48 words the pruner now takes the common start of forms that share four letters.
Such a key has no times or places, so those searches outrank less. None of this was timed among 1,000 archives, or in a large one.
