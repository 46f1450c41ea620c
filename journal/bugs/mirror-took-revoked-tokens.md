# A mirror took revoked tokens

**Found by** the independent testers of known bugs and of leads (seeds-11, K142, suspects-10).

**How it showed.** A mirror that was off or out of reach when a token was replaced let the old one read `own` records and delete records.

**Cause.** Only the link between the two machines carried tokens, and a mirror trusted its stored ones from its start.

**Fix.** Once its tokens have changed, a paired node writes their digests to the log, which the witnesses hold. A mirror takes a token only within 45 s of hearing from its node, or of reading the log under a lease.

**Cost.** One entry for each change. A mirror that hears from nobody gives tokens a 503, as does an unpaired one 45 s after it has lost its node.

**Test.** `hiddentest.TestTheWitnessesTellAMirrorOfARevokedToken`.

**What cannot be fixed.** The script of seeds-11 cuts the node off from every machine before the change. Nothing then tells that node from a dead one, whose mirror must go on taking tokens.
