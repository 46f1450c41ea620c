# The body of a GET was ignored

**Found by** the independent tester of the API and the commands (api-3).

**How it showed.** A GET of `/search` or `/aggregate` with `{"q": "erosion"}` was `complete` with every record.

**Cause.** Only a POST's body was read, and no other was refused.

**Fix.** A GET of a search with a body is a 400.

**Cost.** A client that sends `{}` with a GET must leave it out.

**Test.** `api.TestASearchByGETWithABodyIsRefused`.
