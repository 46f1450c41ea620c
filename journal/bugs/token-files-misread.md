# Files of tokens were misread

**Found by** the independent tester of the API and the commands (api-5, api-6 and a lead).

**How it showed.** A token with a `#` got 401, and its first part could write. A byte order mark locked the writers out. Emptying `reader.tokens` opened a loopback node to every local program.

**Cause.** A `#` began a comment anywhere, the mark was kept, and an empty file counted as no file.

**Fix.** Only a `#` that starts a word begins a comment. The mark is dropped, and a token with an invisible character is refused. While `reader.tokens` exists, reading needs a token.

**Cost.** A comment that touches its token needs a space before the `#`. An empty `reader.tokens` that was meant to guard nothing must be deleted.

**Test.** `config.TestATokenIsReadAsItWasMeant`, `config.TestAFileOfNoReaderTokensStillGuardsTheNode`.
