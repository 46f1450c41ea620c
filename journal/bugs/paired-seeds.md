# Rare seeds in which a paired archive fails (partly open)

**Found by** `TestMixed`, `TestMirrors` and `TestCopies`: at first about one seed in 300. A seed plays another history after any change, so they are told apart by their messages.

## Cured

| The judge said | Cause | Cure |
| --- | --- | --- |
| **"answers from a disk that lacks write"** | Both machines went back to before they paired, and the witnesses were then reset. The register fell dormant, and the node answered. 2 seeds of 1,000 among three members | The old folder keeps waiting |
| "takes no write after healing" | A witness that took over from its own copy was ready while it still abstained | It is not ready until it confirms writes |
| "cannot judge … a lease after it stopped" | A witness stopped within milliseconds of another node's pairing | That node keeps publishing until its register begins |
| "reports a loss that never happened" | A folder from before a register closed lacked the era that began after it | Until its first write, that era is named after the final entry |

## Open

| What happens | Cause | What would cure it |
| --- | --- | --- |
| "needs its operator" | Witnesses were reset while the mirror was away or had restarted, and only the mirror knows whether it has led. An unpaired node needs no `vouch` there | Let the old witnesses that still run consent |
| Over 150,000 events | From ten members on. Pairs make about 1.4 times the events. One such seed was run without the limit, and passed | Fewer lease requests |
| Among three members, writes wait for a witness that stopped just before the first claim | That claim needs both witnesses, like any start | Claim before the gate closes |
| A paired node whose whole folder goes back to before another kind of pledge is no longer refilled by its mirror, and waits | It came with the cure of the false loss | Not found |
| A dropped mirror that has fetched the final setup says that it is ready | Likewise | Its readiness should say that it was dropped |
| A node that has just dropped its mirror says that it takes writes, and refuses one | Not found | |

**Test.** The first two can fail `.ci/simulation` after any change. The last three are in the paired output of the stories `unproven-forgotten-setting` and `mirror-dropped`, which must be corrected with their cures.
