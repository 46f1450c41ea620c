# Rare seeds in which a paired archive is unavailable (open)

**Found by** `TestMixed`, `TestMirrors` and `TestCopies`: about one seed in 300. None gave a wrong answer or lost a write. A seed plays another history after any change, so they are told apart by their messages.

| The judge says | Cause | What would cure it |
| --- | --- | --- |
| "takes no write after healing" | In the seeds that we read: among two members, a witness that took over from its own copy abstains for 13 s, and is ready before that | Its readiness should wait for a ward that it has yet to hear of |
| "cannot judge … a lease after it stopped" | Among three members, a witness stops within milliseconds of another node's pairing. The register's first claim needs both witnesses, like any start | Claim before the gate closes |
| "reports a loss that never happened" | A folder from before a register closed lacks the final setup, or the era that began after it | Name that era after the final entry. An equal sequence is not enough, since `accept-loss` can reuse one |
| "needs its operator" | Witnesses were reset while the mirror was away or had restarted, and only the mirror knows whether it has led. An unpaired node needs no `vouch` there | Let the old witnesses that still run consent |
| Over 150,000 events | From ten members on. Pairs make about 1.4 times the events. One such seed was run without the limit, and passed | Fewer lease requests |

**Test.** `sim.TestKnownIssues` has the third. They can fail `.ci/simulation`.
