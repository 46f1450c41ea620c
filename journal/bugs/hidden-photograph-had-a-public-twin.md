# A hidden photograph had a public twin

**Found by** independent testers (secrets-7, hunches-14, which is K321), with scripts against real nodes.

**How it showed.** It was public if it was copied over a public one, if it was edited and the folder above was imported, or if that folder had been imported first.

**Cause.** Only new ids were compared, only by their thumbnails, and only with hidden records. A flag passed the check.

**Fix.** Every row is compared, also by time and position, and a hiding import also with records that show more. The import is refused, and names both records. No flag publishes a twin, since a first import now always has one.

**Cost.** An import that hides a folder fetches the other sources' photographs from its span of time. The public twin stays until the operator hides it: a guess changes no other source's record.

**Test.** `findtest.TestAHiddenPhotographIsNotPublishedUnderAnotherPath`, `findtest.TestAnEditedHiddenPhotographIsNotPublishedFromTheFolderAbove`, `findtest.TestHidingAFolderNamesARecordThatShowsItsPhotograph`.
