# Two slashes in an id led to another record

**Found by** the independent tester of the clients (http-6).

**How it showed.** `DELETE` of `2023//17` deleted `2023/17`. An id that is a URL gave a 404, while searches still found it.

**Cause.** The route takes unescaped slashes, but the router redirects a path with empty or dot segments to its cleaned form.

**Fix.** `keepingIDs` escapes all after `/items/` before the router sees such a path.

**Cost.** `items//a` now names the record `/a`.

**Test.** `api.TestNoIDIsCleanedIntoAnother`.
