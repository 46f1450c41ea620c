# Heads, edits and short beats, as built

**Status: current,** but that the RSA key is now [made at the start](writes-last.md#what-was-built).

Steps 3, 6 and 7 of [the format](manifest-format.md). Among 1,000 nodes at 1,800 searches a second, checking heads took 13.5% of all CPU, and assembling them 5.5%. An idle member's gossip was 12.7 KB/s.

## What each change gains

The machine was shared, at load averages up to 500. Counts are from `go test ./internal/summary/gossip -run TestCosts -v -nodes 1000 -rsa`, in virtual time, with the tiers of 0.3.0. Each is one run.

| Change | Before | After | |
| --- | --- | --- | --- |
| The RSA form: a check | 34 to 38 µs, cold | 6.1 µs, warm | The prototype took 7 to 10 cold. In profiles of 1,000 nodes, 13.5% of CPU became 3.3%, with other changes between them |
| Signing by the two primes | 3 ms | 1.1 ms | |
| A sieve for the primes | 0.2 to 0.4 s a key | 60 ms | So a key need not be stored |
| Short beats and notices: an idle member's gossip | 12.7 KB/s; the busiest 16.8 | **7.7**; 10.1 | Without TCP, TLS and witnesses, which may add 2.5. So 10 KB/s in all is **not shown** |
| Edits | 85 bytes a version | 26 | The prototype's figure, not measured again |
| Pace from the first uncovered write, with a write every 8 s | 96.6 versions a second | **106.6** | A loss: see below |
| A busy owner's write shows, p99; at most | 10.9; 12.6 s | 11.7; 12.9 s | Round trips of 200 ms |
| A quiet owner's, p99 at the worst load | 1.23 s | 1.23 s | With 2% just paused the slowest took 2.4 s, and 1.6 before |
| All hold every newest version after a cold start | 3 s | 10 s | Probably those that signed before they had heard the others, and sign again at their pace |

## Where it departs from the specification

| | Why |
| --- | --- |
| No `settings` part, `stack` counter, `unchanged` or `Position` | The fields fit in the signature as they are, and a head that does not takes the long form. Tiers and the register did not need theirs. `unchanged` waits for hidden records |
| Owner and version stand before the signature | 10 bytes, for which a replay costs no check, and a head with an unknown key says what to pull |
| The certificate follows the signature, and is no part | A head can then be checked by itself, as witnesses need. A push leaves it out |
| The RSA key is in memory only, and is made once a process's writes have cost the others 1,000 checks | A start makes none. Under 40 members signing would cost more than it saves |
| A delta starts with a bit for each unchanged part | So a whole one fits whatever is held |
| A beat's check has 8 bits, and the last check of the version before is remembered | With 4, every notice of an older version would pass for one of this, and half would cause a pull |
| A beat stops when the store's sequence differs from the head's | No path of writes can forget it. A version waits up to 100 ms for its write to be applied, or each would need two |
| Owners switch as soon as they have heard the others and hold no recent head without the announcement | A new alliance waits for nothing. The ten minutes are only for a silent member of 0.3.0 |
| A neighbour of a member of 0.3.0 withholds its own announcement | So all go back even before that member has signed |
| A second machine checks heads itself | It needs checked RSA keys once its node is gone |

## What failed, and what is left

- **We expected the new pace to halve the versions of that load, and it raised them.** Our reading: busy nodes that wait together leave a lull, each takes the network for calm, and spends its burst.
  Congestion is now also judged by a moving mean. That was not measured among 1,000.
- **300 real nodes with 3,000 written records a second gave no usable comparison.** Both programs saturated their three cores, which other work shared. The one node that was read pulled 15 origins a second with the new program, and 3 with the old.
  That may be the overload. It may also be edits, which fit a skipped version less often than the ends of parts did, or missing certificates. Look there first.
- **A version still allocates** its head, its manifest, its list of parts and each changed part, and `bigmod` 256 bytes. That is 30% of the garbage of 1,000 nodes.
- **Wake-ups are as they were:** 4.3 frames and one tick a second when idle, and 12 to 20 messages under load.
