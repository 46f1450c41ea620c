# New seeds that failed in the first deep run

**Found by** [`.ci/deep/run`](../deep-run.md) at 2425b73c. Of the 30, nine are closed.

In none of those that were read did a client get a wrong answer. The product's open faults are waits and waste.
A seed is named here by its last four digits, after 179960308. Replay one in 0.6.0 (03e6e0d2) with `go test ./internal/testing/sim/seeds -run 'TestHiding$' -v -seeds 1 -seed 1799603087233`.

## Closed

| Seeds | Cause |
| --- | --- |
| `TestUnpaired` 6865, `TestNights` 7534, `TestMixed` 6874, 8105, 8293 and 8850 | [The judge was wrong](judge-blamed-six-deep-seeds.md) |
| `TestUnpaired` 8120 and 8508 | A superseded original filled a mirror that had gone back. They pass in 0.6.0 with bbde4e4a alone, which has it wait for its lease |
| `TestMixed` 8720 | An original took the mirror from its clone, which then stopped. It passes with the same commit, but we have not shown that to be more than another history |

## Open faults of the product

| Seeds | What happens | What is known |
| --- | --- | --- |
| `TestHiding` 7233, `TestFollowing` 7827, `TestRestarts` 7827 | **A paired node whose witnesses were removed or reset asks for `vouch`, to no effect**, though a mirror is connected | In 7233 that mirror is a replacement which no steward has admitted, so it runs no register and cannot stand in. A story with the same steps heals at once when it is admitted. The message should say so. The other two look alike. [The earlier case](only-witness-removed.md) |
| `TestRestarts` 7776 | The same wait, in a clone | Its original acknowledged writes 9 and 10, and the mirror ends at 8. The model's operator neither vouches nor accepts the loss, so this may be the model's, as 6624 is |
| `TestPackets` 8732 | A node that cannot be dialled follows its mirror for good, while that leads | It wants other witnesses. Two of the nine in its two sets never answer, and three are forgetful, so it sees no write quorum and does not claim |
| `TestAlone` 7096 | A paired node accepts a loss, and goes on from write 5. It then restarts to copy its mirror's writes up to 9, and asks for `accept-loss` again | Like the known issue of a second `accept-loss`, and not shown to be the same |
| `TestRestarts` 6024 | After a merged fork and three removals, a newcomer holds no usable pledge of one member, minutes after the faults | Cause not found. Searches there would need that member while it is down |
| `TestAbsences` 6050, 6746, 6866 and 7254 | A run is 1 to 8% over its budget of events | [That kind has little room](../terms.md) |
| `TestAbsences` 7176, 7502, 7730, 7946 and 8490 | A storm of 75,000 events or more, among 17 to 27 machines | Not read. [Two like them](newcomers-polled-everybody.md) were mostly the cost of many starts |
| `TestAbsences` 8389 | Idle machines cause 54 events a second, for at most 50 | Gossip's pings and their replies, between many pairs, 20 s after restarts. Each reply chooses neighbours anew, which may ping again |
| `TestPackets` 8072 | A new alliance is not ready after 15 s | One node began to pair at 13.3 s, and had not finished |

## Waits that the model does not expect

In each the node names a command that would let it go on. We think that it is right to wait, from the replay alone.

| Seed | What happens |
| --- | --- |
| `TestUnpaired` 6017 | A clone outlives its original, and asks for `vouch` since its folder is an earlier copy |
| `TestEvenings` 7641 | A node asks for `vouch` after three restarts between two resets of its witnesses |
| `TestRestarts` 6624 | A clone lacks entries that its original made, and so does its mirror. The model's operator waits for a refill that cannot come |

**Test.** The open ones have only their seeds. They are not in `onceFailed`, which `.ci/run` requires to pass.
