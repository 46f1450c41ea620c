# An `init` that was cut short could not be run again

**Found by** the independent tester of interrupted commands (cuts-8).

**How it showed.** After a kill or a full disk, `node init`, `mirror init` and `shelf init` said only that the key is never overwritten.

**Cause.** They wrote the key into the folder first.

**Fix.** They use `fillOnce`, as `join` does. A draft gets its name only once it is whole. A second run finishes a whole draft, with the first run's flags, and says so. It discards any other.

**Cost.** A few more syncs.

**Test.** `TestAnInitThatWasCutShortCanBeRunAgain`.
