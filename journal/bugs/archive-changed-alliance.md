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
