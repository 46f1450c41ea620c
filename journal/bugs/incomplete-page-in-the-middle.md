# A page that called itself incomplete was forgotten

**Found by** the independent tester of `watch` and web addresses (urls-7). Release 0.4.0 has it too.

**How it showed.** A page in the middle had `"incomplete_results": true` and half of its rows. A sync deleted the others.

**Cause.** The member was taken to mean that a page follows, which the next page settled.

**Fix.** `partial`, `incomplete` and `incomplete_results` on any page make the read a part. `truncated` and `message` on a page in the middle still do not, since they may only announce the next.

**Still open.** A middle page that lacks rows and says only `truncated` or `message`. Whole pages say the same, and no rule that tells them apart was built: `TestKnownWordsOfAMiddlePageThatAreForgotten`.

**Cost.** A server that says `partial` of each page but the last needs `--whole` for deletes.

**Test.** `TestAPageThatCallsItselfIncompleteIsRemembered` and `TestWholeAnswersForAPartialPageButNotAnIncompleteOne`.
