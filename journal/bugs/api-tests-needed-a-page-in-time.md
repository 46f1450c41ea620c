# The API's tests failed if a page was not ready within the default deadline

**Found by** a developer who ran the tests on cores that stand still at random.

**How it showed.** In 1 of 5 runs under the race detector, `api.TestAnUploadThatIsCutShortWritesNothing` got a 503, "the page was not ready in time", for a count.

**Cause.** The tests were wrong. Most of them judge what a page holds, and also needed it within 750 ms. The node rightly refuses a later one.

**Fix.** The fixture's `call` gives the longest deadline to a search that must succeed and names none. `TestOptions` still judges the default, by `callAsIs`. A few requests that bypass the fixture keep the default, and take about a millisecond each.

**Test.** Those of the package.
