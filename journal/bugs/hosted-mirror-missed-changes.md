# A hosted mirror missed its host's move, and its own replacement

**Found by** the independent tester of hosted mirrors (hosts-9, hosts-10).

**How it showed.** After its host had moved, a mirror failed at every start. One that was made again within a second never started, and the old one ran on.

**Cause.** The host's address was copied into the mirror's settings for good. And the mirror took any `mirror.toml` at its path for its own.

**Fix.** A hosted mirror with no port of its own takes the host's address at each start. It ends once its folder has another key.

**Cost.** It reads its key once a second.

**Test.** `recipes.TestAHostedMirrorFollowsItsFolderAndItsHost`.
