# A misnamed or misplaced visibility was dropped

**Found by** the independent testers of hidden records (guards-10) and of feeds (feeds-15).

**How it showed.** A column `tidewater_visibility`, a second column of the right name, or that column beside one named `properties`, left the record public.

**Cause.** Only the exact name, in the properties, meant anything. Everything else was an ordinary member.

**Fix.** `record.Parse` refuses either name if it is doubled, misplaced or nearly right, unless its value could hide nothing. An import moves one from beside the properties into them.

**Cost.** A stored record with such a name can be patched only if the patch removes it. A bare `visibility` is still the user's own column.

**Test.** `hiddentest.TestAWishToHideIsObeyedOrRefused`.

**Not chosen.** Sending every row of PostgreSQL as a Feature would change derived ids.
