# A heavy client gets a light one refused at another node

**Found by** the independent tester of larger alliances (crowd-3).

**How it showed.** One address kept 16 searches at each of 12 nodes. A client with one search at a time was refused 33 times in 66, and more often if the heavy one spared its node.

**Cause.** A search was favoured only if others' searches were in the gate at that instant. At a high price they are refused at once, so the gate was nearly empty.

**Fix, in part.** The gate counts each client's searches of the last one to two seconds, refused ones too. A client's only search is favoured if the mean client has sent twice as many. The light client then got 109 of 109.

**Cost.** Two counts in maps for each search, and a new map each second. A favour can outlast the heavy client by two seconds.

**Still open.** A node that the heavy client spares sees only the alliance's price. Favouring every client under some rate was not built: among 1,000 nodes an overload can consist of such clients alone, and nothing would then shed it. A cure needs the owners to say whose asks raise their price, which changes the protocol.

**Tests.** `shares.TestAVisitorIsFavouredBesideAClientWhoseSearchesAreRefusedAtOnce`, `shares.TestKnownLightClientAtANodeThatTheHeavyOneSpares`.
