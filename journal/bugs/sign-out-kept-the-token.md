# Sign out did not sign out

**Found by** using the page in Chromium (page-1 and 7).

**How it showed.** After `http://ana:TOKEN@HOST/`, Sign out reloaded the page as signed in. A tab whose token was gone said "Sign in" above its hidden rows. Cancelling the prompt at a private node left raw JSON.

**Cause.** The address and its history kept the token. Only the header followed the reader.

**Fix.** A page that opens with a token in its address replaces that address. One function takes the records off the screen whenever the token is gone, and a sign-out tells the other tabs. The map's own 401 is a page with a link.

**Cost.** Such an address loads the page twice.

**Test.** In `page.test.js`: "a token in the address does not outlast a sign-out", "hidden records leave the screen once its token is gone", and "a prompt that is given up at a private node leaves a way to sign in".
