# A slow clock hid a delete from followers

**Found by** the independent tester of seeds (seeds-1).

**How it showed.** A follower got a record whose embargo had ended. Under a slower clock the record was hidden again, and then deleted. No page ever listed it.

**Cause.** Only writes put records among the gone. A clock that falls hides them with no write, and the later delete was filed as that of a hidden record.

**Fix.** An entry that sets the clock back lists the records that it hides among the gone. A window that is open then ends at the lower clock, so a later one gives those records again.

**Cost.** The catalogue holds those ids until the next flush, since a replay sees later deletions and could not find them again.

**Test.** `store.TestACopyFollowsEmbargoesUnderAClockThatGoesBack`.

**Not built:** a clock that never falls, or deletes filed by the highest clock. After one clock that was far ahead, the first would end all embargoes, and the second would name hidden records.
