# Under a new charter, a lost folder passed for an empty archive

**Found by** the independent tester of backups and remedies (vaults-8).

**How it showed.** A folder was set up again from its key, with the new charter. It was ready at once, and searches were complete without its records.

**Cause.** Only a node's own files said that it had been under another charter.

**Fix.** A founder that came from another charter says so in its echoes. A founder whose folder has never run then waits for `vouch`.

**Cost.** A founder that really is new needs `vouch` too, beside such fellows.

**Test.** `recipes.TestAFolderThatIsSetUpAgainWaitsUnderANewCharter`.

Naming the keys that had records would spare it that. But in a large alliance a node's new witnesses are not its old ones, and know nothing of it.
