# One ask ended every member that was asked

**Found by** the independent tester of faulty members (faulty-L3).

**How it showed.** A member that stood for a later release added a required field to a word, and planned a stemmed phrase. All four sound members died of a nil pointer.
Random damage to asks killed six of seven within seconds.

**Cause.** The decoder of queries kept the nil kid of a read that had failed, and then checked the node's size all the same, since `cmp.Or` evaluates all its arguments.
The decoder had a fuzz test, but CI ran only its few examples, and none was a stemmed phrase. Nothing contained a panic while an ask was served.

**Fix.** The decoder keeps no failed kid, and checks only a node that it has read. A panic while an ask is performed, or while a planner checks a record, becomes an error with its stack
(`bug.Contain`). It is logged as a bug, and costs that ask alone. Both only read what is shared. A panic in gossip or among witnesses leaves shared state in doubt, and still ends the process.

The fuzz tests of messages now add 400 damaged copies of each example, from a fixed seed, so `go test` fuzzes them briefly. The simulation also damages one message in six of every kind,
mirrors' included. 600 such runs found no other panic.

**Cost.** None that was measured.

**Test.** `query.TestARequiredFieldInsideAPhraseIsUnsupported`, `answer.TestAPanicCostsOnlyItsAsk`, `sim.TestDamagedMessagesCrashNobody`.
