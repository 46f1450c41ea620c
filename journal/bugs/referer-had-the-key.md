# A redirect gave an address's key to another server

**Found by** the independent tester of `watch` and web addresses (urls-9). Release 0.4.0 has it too.

**How it showed.** The server that a redirect led to got `?api_key=...` in `Referer`.

**Cause.** Go's client adds that header.

**Fix.** `checkRedirect` removes it.

**Cost.** A server that demands a `Referer` after a redirect refuses the read.

**Test.** `TestEachRequestAsksPastCachesAndNamesNoReferer`.
