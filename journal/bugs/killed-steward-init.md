# A `steward init` that is killed can leave an empty key

**Found by** the independent tester of failing shelves (racks-5). **It is open.** It loses nothing.

**How it showed.** The next `steward init` says that the file exists, and `found` that it is no key. Removing the file cures it.

**Cause.** The key is created in place, so that it never replaces another.

**Why it stays.** No cure was built. A draft would have to be linked into place, which the FAT of a USB stick cannot do. Filling an empty file that exists would keep its permissions, and race with a second `init`.

**Test.** `config.TestKnownEmptyKeyThatIsNotMadeAgain`, which is expected to fail.
