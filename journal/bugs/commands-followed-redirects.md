# Behind a redirect, commands dropped their conditions

**How it showed.** With a proxy's 301 before the node, `search erosion` listed records without the word, and said Complete.

**Cause.** After a 301, 302 or 303, net/http repeats a POST as a GET with no body, and `/search` answers a GET.

**Fix.** A redirect is followed only to the same method, path and query, and never from HTTPS to HTTP. Keeping the method alone was not enough:
a 308 that drops the query turns `import --dry-run` into a write, and one that drops the path passes the landing page off as a record.
We did not repeat the POST after a 301, since that would send a write, and its token, wherever a captive portal points.

**Beside it,** a request had no time limit. It now ends after a silence, and not after a total, so that a large page still crosses a slow link.

**Tests.** `client.TestARedirectIsFollowedOnlyToTheSameRequest`, `client.TestASilentNodeIsGivenUpAndASlowOneIsNot`.
