# Pages that only other headers showed went unnoticed

**Found by** the independent tester of `watch` and web addresses (urls-8). Release 0.4.0 has it too.

**How it showed.** A server began to page, and said so by `X-Next-Page` and `X-Total-Pages`. A sync deleted all but the first page.

**Cause.** Only `next` and `prev` links and a few totals were read.

**Fix.** A page number beyond those that were read, a `Content-Range` that begins after row 1, and totals in `X-WP-Total` and `Total-Count` make the read a part.

**Still open.** Headers of other names, and `rel="last"` alone: an only page often links to itself by another address.

**Cost.** None known.

**Test.** `TestHeadersThatSpeakOfOtherPagesAreHeeded`, `TestAReadWhoseHeadersNameALaterPageIsAPart`, and `TestKnownPagesThatPassForAWholeAnswer` for what is open.
