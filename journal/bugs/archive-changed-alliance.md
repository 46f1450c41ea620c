# An archive that changed alliance counted as empty

**Found by** the developer who made [unknown cases refuse](silence-passed-for-proof.md).

**How it showed.** An archive with records was admitted to another alliance. Until it started there, searches were `complete` without it.

**Cause.** Witnesses list a newcomer that they have never seen start as empty, and neither its card nor its admission could say that it had run elsewhere.

**Fix.** `node init` writes `"new": true` in the card, and `serve` and `accept-loss` take that out before they do anything else. An admission by any other card marks the member as used, and nobody lists it as empty.
Members of the last two releases refuse a step with a further field. They do read a length that has one byte more than it needs, so that is the mark. Real builds of both stored such a step, and found the records once the archive had started.

**Cost.** A used newcomer, and one that an earlier release made, spoils every search until it starts. Planners of earlier releases still count it as empty.

**What failed.** We first believed that no flag could pass an earlier release. A second step after the admission would leave a gap, which an offline steward makes long. Counting no newcomer as empty would let each spoil every search until its operator starts it.

One case has two runs that no node can tell apart. In one, a node is made, its card is sent, and it never runs. In the other it is made, its card is copied, it runs in another alliance, and the copy is sent.
The steward and the members get the same bytes and hear the same silence. The manual promises that the first spoils no search, so they rule out the second too, until it starts among them.
A date on the card does not help, nor does dialling the node at its admission: it can run elsewhere after either. A card that names one alliance would, but the node makes its card before it has seen a charter, so every newcomer that follows the guide would spoil every search.
Where the members can tell, they do: [an admission that was dropped](takeover-revives-witnesses.md).

**Test.** `TestAnArchiveThatChangesAllianceIsMissingUntilItStarts` in `cmd/tidewater`. `bugs/run archive-changes-alliance` shows what remains.

## The rest of it: a card from before the node ever ran

**Why the argument above was too quick.** Its two runs differ in what the *node* does, and the node can be made to refuse one of them. A card cannot prove that it is current, and that would not be enough:
a node that is admitted by a current card can still go and run elsewhere. What the promise needs is a commitment about the future.

| Considered | Verdict |
| --- | --- |
| Count no newcomer as empty | Right, and two lines. But every admission then stops all complete searches until a letter is answered |
| A date on the card, or a dial at the admission | Shows the past only |
| The node refuses to *bring in* records if it was admitted as empty | The searches would be right in a legal sense. But the steward has admitted an archive that has records, and is told that nothing is missing |
| A member counts only from its first start | The same, and coverage would no longer be against the roster |
| **The node is bound to one alliance until its first start there** | Chosen. The answer is true as anybody would read it |

**Fix.** `node init --alliance ID` leaves the file `first-alliance`, and names that alliance in the card. Until it has passed a check there, the node runs under no other charter, and starts on no other node's data.
Only such a card is admitted as empty. A steward who is given the card in the node's own unused folder binds the node then, so the released guide, which runs in one folder, behaves as it did.
Cards no longer say `"new"`, so a released steward admits them as used. A released card is admitted as used too, since its node would not keep the commitment.

**Cost.** One more flag when a card is mailed. Without it the newcomer spoils searches until it starts, and `steward admit` says so. A released steward that admits a released card still has the bug.

**Test.** `TestOnlyANewcomerThatIsBoundToTheAllianceCountsAsEmpty` and `TestABoundNodeGetsNoRecordsBeforeItStartsInItsAlliance`, which replace the test and the script above.
