# `join` said that a removed key had joined

**Found by** the independent tester of hosted mirrors and invitations (hosts-11).

**How it showed.** A newcomer was removed before it started, and invited again. `join` printed "has joined", and it was no member.

**Cause.** `join` went by the folder's own `roster.pem`, whatever the code.

**Fix.** The folder notes which code it joined by. With any other, `join` calls the steward's command, whose offer lists the archive's removed keys. Such a folder is refused before it uses the code up.

**Cost.** Repeating a `join` that 0.4.0 finished says that the code has been used.

**Test.** `TestAFolderThatWasRemovedDoesNotJoinAndLeavesTheCodeUnused`.
