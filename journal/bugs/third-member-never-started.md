# A third member that had never started spoiled every search

**Found by** the independent tester of membership (members-2).

**How it showed.** Two archives admitted a third, and every search was refused until it started.

**Cause.** A witness lists a newcomer as empty only after a merge, which wanted a read quorum of the other witnesses: two of one.

**Fix.** A node starts only once a read quorum hold its claim, so to show that it never did takes only so many others that every read quorum has one. The second member of an alliance of one is still not covered, since its only witness may have gone back.

**Cost.** A first start under `vouch` needs a read quorum of witnesses, where a write quorum did.

**Test.** The story `witnessed-third-member-never-started`.
