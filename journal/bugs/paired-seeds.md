# Rare seeds in which a paired archive fails (partly open)

**Found by** `TestMixed`, `TestMirrors` and `TestCopies`: at first about one seed in 300. A seed plays another history after any change, so they are told apart by their messages.

## Cured

| The judge said | Cause | Cure |
| --- | --- | --- |
| **"answers from a disk that lacks write"** | Both machines went back to before they paired, and the witnesses were then reset. The register fell dormant, and the node answered. 2 seeds of 1,000 among three members | The old folder keeps waiting |
| "takes no write after healing" | A witness that took over from its own copy was ready while it still abstained | It is not ready until it confirms writes |
| "cannot judge … a lease after it stopped" | A witness stopped within milliseconds of another node's pairing | That node keeps publishing until its register begins |
| "reports a loss that never happened" | A folder from before a register closed lacked the era that began after it | Until its first write, that era is named after the final entry |
| "needs its operator" | After a reset, one former witness with an empty disk left too few that count | All of them will do, if those that remember meet each of the mirror's quorums |
| The same | The former witnesses were only out of reach, and the node said that nobody could confirm its disk | It says whom it waits for, and must then heal by itself |
| "not level" | Most witnesses were removed during a change, and one that remained had restarted. No poll could catch it up, so the node claimed again every 2 s | The mirror stands in at that poll, as at the claim |
| Over 150,000 events | Not the leases, as we had guessed: a starting node polled its warm-up every 20 ms, and a paired mirror ran an idle timer | Both went |
| A dropped mirror said that it was ready | It had fetched the final setup, and still counted as current | Not until its node has sent it a later pledge |
| A node that had dropped its mirror said that it took writes, and refused one | It had no state for closing the register | It is `Dropping` |
| A folder from before another kind of pledge was not refilled | It fetched the register's last entry in a run of its own, so the histories seemed to diverge | A mirror that has that entry and more is newer |

A folder that has forgotten its mirror waits 40 s only if it was not paired. That is safe: it closes the register, which waits out the mirror's lease. The story `paired-forgotten-mirror` fails without that wait.

## Open

| What happens | Cause | What would cure it |
| --- | --- | --- |
| After a reset, a node waits for `vouch` if the former witnesses are gone and its mirror is away or has restarted. An unpaired one does not | Nobody is left who can tell whether the mirror has led | [Nothing](waits-that-only-an-operator-can-end.md) |
