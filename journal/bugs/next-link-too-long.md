# A `next` link outgrew the limit on a request's head

**Found by** the tester who followed the leads (leads-26).

**How it showed.** A GET of 778 KiB, with a polygon whose commas and brackets were bare, got a link of 1,052 KiB, and that link got 431.

**Cause.** The link's parameters were decoded and escaped anew.

**Fix.** They stay as the client spelled them, without repeats. A link is longer than its request only by the token.

**Cost.** None.

**Test.** `api.TestANextLinkIsLongerThanItsRequestOnlyByTheToken`.
