# The simulation's judge blamed four sound seeds

**Found by** the tester of fresh seeds, among 16,500 at 96bfe3b.

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TestFollowing` 9100542 | "A loss that never happened" | The disk lacked two entries that ended embargoes, and the model knew only clients' writes | It notes each such entry, and compares the restored log's end |
| `TestClones` 9100460 | The same | A snapshot brought back a pending `accept-loss`, which took effect again. The next snapshot lacked that era | The model notes when the command takes effect |
| `TestMirrors` 9100961 | A mirror did not answer | The check took a name that was being dropped for a present one | It waits for the pair, or for the present pledge to name the mirror |
| `TestMixed` 9100868 | The alliance did not heal | The operator waited for a mirror that lacked the writes too, after a reset of the witnesses that held them | The operator accepts that loss |

**Test.** With these changes to the judge alone, the four pass at 96bfe3b, and the two seeds in which the product was wrong (9100441 and 9100135) still fail there.
`.ci/simulation` now plays every seed that ever failed, in all eleven kinds (K238).

**Wrong guesses.** An accepted loss takes effect before the node answers, not when it does. And the node of the last seed was not stranded, since its mirror was connected.

**Cost.** About a fifth more seeds in CI.
