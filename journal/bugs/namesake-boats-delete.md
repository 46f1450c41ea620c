# A boat's delete waited for another boat's record

**Found by** the independent tester of chains of clients (chains-2).

**How it showed.** Two boats had one name. `forward` called the other's source an earlier key, and advised a hand-over, after which a pending delete removed the other's record.

**Cause.** Names of lone nodes are not unique, and the name was the only evidence.

**Fix.** A delete is kept only for a source that the folder has forwarded as. Any other is reported once, with exit 1, and given up.

**Cost.** A boat that was rebuilt in a new folder must have such deletes made on shore.

**Test.** `sourcetest.TestABoatKeepsNoDeleteOfANamesakesRecord`.
