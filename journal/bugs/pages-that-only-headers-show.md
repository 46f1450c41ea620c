# Pages that only other headers showed went unnoticed

**Found by** the independent tester of `watch` and web addresses (urls-8). Release 0.4.0 has it too.

**How it showed.** A server began to page, and said so by `X-Next-Page` and `X-Total-Pages`. A sync deleted all but the first page.

**Cause.** Only `next` and `prev` links and a few totals were read.

**Fix.** A page number beyond those that were read, a `Content-Range` that begins after row 1, and totals in `X-WP-Total` and `Total-Count` make the read a part.

So does a `last` link whose page number or offset is beyond that of the page. Addresses are not compared, since an only page often links to itself by another.

**What failed.** The independent tester of pages broke the first fix (pages-1, pages-2). It missed a cursor in `X-Next-Page` and pages numbered from 0, and it stopped all deletes at servers that name a next page even on the last. Now a count of pages comes first, and an empty later page or a total that is met ends the read.

**Still open.** Headers of other names, and a `last` link with no number in its query.

**Cost.** A server that names its last page as the next, and gives no count, gets no deletes, unless its answer is saved as a file. `--whole` overrides only the start of a range.

**What failed.** For a while `--whole` overrode page numbers too. The independent tester of caches showed that a source with `whole = true` then lost the rows of its second page (caches-1).

**Test.** `TestHeadersThatSpeakOfOtherPagesAreHeeded`, `TestALinkToTheLastPageIsHeededIfThatIsALaterOne`, `TestTheLastOfSeveralPagesIsDoubtedOnlyWithCause`, `TestAReadWhoseHeadersNameALaterPageIsAPart`, `TestWholeAnswersForSignsThatWholeAnswersMayHave`, and `TestKnownPagesThatPassForAWholeAnswer` for what is open.
