# A boat with a new key got past the shore's guard

**Found by** an independent tester of hidden records (secrets-6), with a script against real nodes.

**How it showed.** The boat's node was made anew, and its edit of a row that the shore had hidden was public there.

**Cause.** Guards are by source, and a boat's source names its key.

**Fix.** A forwarded source is held to the guards and settings of all with its archive's name.

**Cost.** Two boats of one name share a guard. `publish --new-rows public` ends that.

**Test.** `sourcetest.TestABoatWithANewKeyIsHeldToTheShoresGuard`.
