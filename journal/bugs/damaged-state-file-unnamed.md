# A damaged state file was reported as an older copy

**Found by** the independent tester of storage, with no script.

**How it showed.** With `data/witness` damaged, a node stayed `recovering`, and said that its data was an older copy. Nothing named the file.

**Cause.** A damaged state is read as an empty one, whose lineage explains no write.

**Fix.** A store with writes and no lineage gets a message of its own, which names the file.

**Cost.** None.

**Test.** `witness.TestADamagedStateFileIsNamed`.
