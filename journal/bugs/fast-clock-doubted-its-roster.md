# A node whose clock was ahead refused narrow searches

**Found by** the independent tester of the core.

**How it showed.** With all members up, a node whose clock was 60 s ahead refused any search of one other archive, and any `GET` of an absent record. The manual says that a wrong clock costs only asks.

**Cause.** Every beat looked old to it, so only the members that a search asked could confirm its roster. 3b1e79d had not required that of a search which names its archives, and so could miss an archive's new node.

**Fix.** While too few beats are fresh, the node polls the linked members every 10 s. An echo counts like a reply to an ask: its sender must be answering searches, and name the newest roster that it has stored.
It is dated by when the node asked, on the node's own clock, and lasts as long as a beat. Members of earlier releases do not say that they are answering, and do not count.

**Cost.** One small poll for each member every 10 s, at such a node. Refusals can last 10 s after its clock jumps.

**Test.** The story `roster-confirmed-to-a-fast-clock`.
