# A blank list made a listing select its whole source

**Found by** the independent tester of the fixes to HTTP and search. It was in no release.

**How it showed.** `/list` with `"ids": [""]` gave all 166 records that met its other condition, where 3b1e79d gave none. A program with an unset variable would then have deleted them.

**Cause.** Blank values had been made to set no condition in a search, and a listing reads its conditions with the same code.

**Fix.** A listing refuses a list of nothing but empty strings, and a blank place. An empty list or text sets no condition, as in 3b1e79d.

**Cost.** Such a list gets a 400, where 3b1e79d listed nothing.

**Test.** `api.TestAListingRefusesABlankThatWouldWidenIt`.
