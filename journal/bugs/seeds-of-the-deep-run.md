# New seeds that failed in the first deep run

**Found by** [`.ci/deep/run`](../deep-run.md) at 2425b73c. **All are open:** the code was frozen before they were found.

In none of those that were read did a client get a wrong answer, or lose a write. The product's faults are waits. Two failures that look worse are the model's.
A seed is named here by its last four digits, after 179960308. Replay one at that commit with `go test ./internal/testing/sim/seeds -run 'TestHiding$' -v -seeds 1 -seed 1799603087233`.

## Faults of the product

| Seeds | What happens | What is known |
| --- | --- | --- |
| `TestHiding` 7233, `TestFollowing` 7827, `TestRestarts` 7776 and 7827 | **A paired node whose witnesses were removed or reset stays `recovering`, and asks for `vouch`.** In three of them the operator vouches every 2 s for over two minutes, to no effect. In 7776 it never does | In 7233 a new mirror had been admitted, and was connected. The cause was not found. The message also offers dropping the mirror, which was not tried. [The earlier case](only-witness-removed.md) |
| `TestAlone` 7096 | A paired node accepts a loss, and goes on from write 5. It then restarts to copy its mirror's writes up to 9, and asks for `accept-loss` again | Like the known issue of a second `accept-loss`, and not shown to be the same |
| `TestRestarts` 6024 | After a merged fork and three removals, a newcomer holds no usable pledge of one member, minutes after the faults | Cause not found. Searches there would need that member while it is down |
| `TestAbsences` 6050, 6746, 6866 and 7254 | A run is 1 to 8% over its budget of events | [That kind has little room](../terms.md) |
| `TestAbsences` 7176, 7502 and 7730 | A storm of 75,000 events or more, among 17 to 26 machines | Not looked into |

## Waits that the model does not expect

In each the node names a command that would let it go on. We think that it is right to wait, from the replay alone.

| Seed | What happens |
| --- | --- |
| `TestUnpaired` 6017 | A clone outlives its original, and asks for `vouch` since its folder is an earlier copy |
| `TestEvenings` 7641 | A node asks for `vouch` after three restarts between two resets of its witnesses |
| `TestMixed` 6874 | Both disks of a pair go back, the mirror's to write 5 of 6, and the node asks for `accept-loss`. The model finds no client's write missing |
| `TestRestarts` 6624 | A clone lacks entries that its original made, and so does its mirror. The model's operator waits for a refill that cannot come |

## Not read

These failed last. We have only their messages.

| Seeds | Message |
| --- | --- |
| `TestUnpaired` 8120 | A node at write 4 and its mirror at write 8 hold different histories, and need their operator. **Read this one first** |
| `TestMixed` 8105 and 8293 | A node reports a loss that the model does not know of, as in 6874 |
| `TestPackets` 8072 | A new alliance is not ready after 15 s |
| `TestAbsences` 7946 | A storm |

## Faults of the model

- **`TestUnpaired` 6865: "did not save r1".** A node lost power while it refilled from its mirror, so the refill did not last. The model copied that disk, labelled it as holding r1, and later restored it.
  `Node.Copy` forgets `uncopied`. With that carried in the copy and put back by `Restore`, the seed passes. That change was tried once, and is not in the code.
- **`TestNights` 7534: "r14 is left out" of a complete answer.** r14 was queued as write 5, and deleted by write 13, so the answer is right.
  When a clone starts, `auditCurrent` adds its original's unacknowledged writes as the newest values. That put write 5 after its delete, and its confirmation then made it binding. This is by reading the replay and the judge; no change was tried.

**Test.** Only the seeds. None has a story yet, and none is in `onceFailed`, which `.ci/run` requires to pass.

## The last six, which were not read

They failed in the run's last minutes. 8389: idle machines cause too many events. 8490: a storm of events. 8508: a node and its mirror need their operator, as in 8120. 8720: a node is not running at the end. 8732: a pair is not level. 8850: a node reports a loss that never happened.
