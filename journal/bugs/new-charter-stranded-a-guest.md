# Under a new charter, a pair that cannot be dialled waits for its steward (open)

**Found by** the independent tester of hosted mirrors (hosts-6).

**How it showed.** The node never became ready, though its hosted mirror ran with the new roster.

**Cause.** The node must [meet its mirror](new-charter-behind-the-mirror.md) first. Relays serve only machines of the roster, and `steward found` refused a mirror's card.

**Narrowed.** `steward found` takes mirrors' cards, and the pair then starts like any other. It refuses a hosted one whose host is no founder.

**What is left.** With that card left out, the node waits until the mirror is admitted, and both are restarted with that roster.
A relay for a key outside the roster would be a new protocol, and a start without the mirror could lose its writes.

**Test.** `steward.TestACharterTakesTheCardsOfMirrors`, and `bugs/run hosts-6` for what is left.
