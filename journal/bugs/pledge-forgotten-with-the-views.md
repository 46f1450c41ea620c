# Members that restarted together forgot a down node's mirror

**Found by** the independent tester of membership (members-10).

**How it showed.** Under `area`, every search was refused until the node returned, though its mirror had run all along.

**Cause.** Only a manifest has the content of a pledge. No view is saved, and witnesses stored a manifest only under the pledge `manifest`.

**Fix.** A witness stores one gossiped manifest for each other pledge whose header it holds, and passes that on when the node is silent, as it does an addendum.

**Cost.** One more entry in the log of addenda for each pledge. A pledge that is under 10 s old may not be stored yet.

**Test.** The story `mirror-outlives-the-views`.
