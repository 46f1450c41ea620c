# Signs of a search were dropped, and so reversed it

**Found by** the independent tester of meaning (meaning-1, 2, 4 and 10).

**How it showed.** `delete 'spill !(oil OR diesel)'` deleted just the records that were to be kept. `NOT commodity:"crude oil"` found the crude oil.
Over HTTP `beach -'Ewa` found only that beach. `co2,2021` was a phrase.

**Cause.** The node skipped all punctuation that it did not know. The commands refused a list of known foreign forms, and tested each term without what follows it.

**Fix.** Both now list what is allowed. For the node, punctuation is ignored only within a phrase or after an operand (`query/signs.go`), and a dash of any shape is a minus.
For the commands and the map, a term may begin only with a sign that words begin with. They quote each word, so any lone sign lies outside a phrase, and the node's rule refuses it.
The commands run that rule themselves, so it holds at a node of 0.4.0 too.

**Cost.** A pasted title with a lone dash needs quotes on the command line and the map. Over HTTP a term that begins with `!` or `|` is a 400.

**What failed.** The first pattern for doubled signs needed a letter after them, and the generated searches found `+-#ewa*`.
The node at first read `--oil` as NOT NOT, as the independent tester of these fixes found (audience-9). It is now refused.
Refusing over HTTP all that the commands refuse was rejected: STAC clients send `doi:10.5066` as a phrase, as the manual allows.

**Tests.** `client.TestEverySignIsObeyedOrRefused`, `client.TestSignsWithinAndAcrossTerms`, `api.TestNoSignOfFreeTextIsDropped`, and the map's "the map and the command read typed words alike".
