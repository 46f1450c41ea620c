# A source could hang unseen, fill the disk, or end the node

**Found by** the independent tester of seeds and known bugs (seeds-13, K155), and by reading.

**How it showed.** A command that hung stopped its source for good, which showed as healthy. A mirror that was alone said nothing of its node's sources (K138).

**Cause.** A read had no limit of time or size. Panics were contained only in the goroutine that began the import.

**Fix.** A read shows as failing after 2 minutes, and ends after an hour or at half of the disk's room. Each of an import's goroutines contains its panics. A mirror is told the sources' names, and shows them as failing while it has no link. It cannot follow them, since their passwords and commands are the node's.

**Cost.** A first read of over an hour is ended once. The next gets four hours.

**Test.** `sourcetest.TestAMirrorThatIsAloneShowsTheSourcesAsFailing`, `follow.TestAFetchThatHangsShowsAsFailingAndIsEnded`, `remote.TestACopyTakesAtMostHalfOfTheDisk` and `importer.TestAPanicEndsOnlyItsImport`.
