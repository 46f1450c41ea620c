# Keepers' counts are not yet checked against what the owner signed

**Status: open.** `planner.TestKnownKeeperWhoseFalseCountsSwayAWeight` is expected to fail.

A keeper gives the [counts of words](weights-from-keepers.md) of other archives with no proof, so it can sway an order by relevance.

## The attempt

A count lies in its word's page, and the page is under the cap that the owner signed. So an ordinary proof of the word also proves its count, with no change of protocol.
`experiments/weights/proved.patch` asks for proofs in place of counts, and reads each count from the checked page. A false one then counts as not held, and the next keeper is asked.
With it the weights are the same, and the lie of the test has no effect.

| Two words among 1,000 archives | Counts | Proofs |
| --- | --: | --: |
| Bytes of replies, with archives of about ten records in the planner's test world | 4,002 | 90,962 |
| CPU of that search, keepers included | 1.3 ms | 4.1 ms |
| Bytes at the [306 of a real proof](manifest-format.md), by arithmetic | about 5,000 | 612,000 |

A search's other proofs take 15 KB in the mean. At 10 Mbit/s these would take 490 ms of a deadline of 750, and the weigher waits for about one round. Counts that come late are left out.
So readers on ordinary lines would get worse weights than today with no liar at all. And a liar could still sway the order, by the statistics of its own archive. The patch was left out for that.

## The design that is left

Check a sample that the keeper cannot foresee, after it has committed itself. Once a tally has come, the planner draws a few of its counts, each by its share of a weight's sum or of the records, and asks for their proofs beside the first asks.
A count that differs from its proof blames the keeper, and the search weighs again by another, or refuses if time is short.

That needs one change of protocol. A tally names a stack by a serial of two bytes, which two stacks can share, and a keeper may hold layers that no head has named. So a reply must say which stacks it meant, as one of proofs does by `tagMeant`, before a difference can be held against it.
It bounds a lie only by chance: ten samples miss one about a tenth of the records a third of the time.
