# Under some `base_url`s a record was 404 at its own link

**Found by** the independent tester of the HTTP port (port-12).

**How it showed.** With a base path that needs escaping, such as `/küste`, GET and DELETE of an id with `/`, `,` or `;` gave 404, and the record stayed.
With the base path `/collections`, every direct request under `/collections/` was a 404.

**Cause.** `http.StripPrefix` was given the decoded path, and looks for the same bytes in the escaped one. And the prefix was taken off every request that began with it.

**Fix.** The prefix is compared after decoding and taken off by its number of segments, so the rest keeps its escapes. It is taken off only if what follows is a path of the API.

**Cost.** A request that has the prefix is routed twice.

**Test.** `api.TestEveryLinkStaysUnderTheBaseURL`, now with six base paths.
