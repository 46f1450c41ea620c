# A reload took a chain without its issuer, and a link to no tokens

**Found by** the independent tester of the clients and the map.

**How it showed.** A second certificate behind a byte order mark was left out, and clients could not verify. A `reader.tokens` that was a link to a missing file opened the node to local programs.

**Cause.** Only a BEGIN at the start of a line was counted. A missing target passed for a missing file.

**Fix.** Every BEGIN and END must belong to a block that was read. Only a name that is absent means no tokens.

**Cost.** A node with such a file does not start, and names it.

**Test.** `config.TestAReloadTakesNoCertificateThatClientsWouldRefuse` and `TestAFileOfNoReaderTokensStillGuardsTheNode`.
