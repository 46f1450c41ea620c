# The map mistook whose view it showed

**Found by** the independent tester of the map (map-1, 2, 3).

**How it showed.** The public view passed for the signed-in one, a tab that looked signed out saved hidden records, and a link to a later page gave "26–34 of 30 records".

**Cause.** The page asked once, at `/readyz`, whether it had a token. A link did not say whose list its place was in.

**Fix.** Each reply says whether its token was valid. The first decides the page's view, and one for another reader is an error. A link to a later page of another view leads to the first.

**Cost.** A tab must be reloaded after a sign-in from another.

**Test.** Three scenarios of `page.test.js`, after "signing in shows hidden records".
