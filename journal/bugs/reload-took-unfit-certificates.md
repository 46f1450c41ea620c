# SIGHUP took certificates that clients refuse

**Found by** the independent tester of the API and the commands (api-5).

**How it showed.** A chain cut in its second certificate, and an expired certificate, were logged as reloaded, and locked the clients out.

**Cause.** `tls.LoadX509KeyPair` passes over a damaged block, and checks no dates.

**Fix.** Every block must be whole, and every certificate must parse. A reload refuses a new certificate that is not valid now. One that expired in use stops neither a start nor a change of tokens.

**Cost.** A node with a damaged chain does not start. A file that is cut exactly between two certificates cannot be told from a shorter chain.

**Test.** `config.TestAReloadTakesNoCertificateThatClientsWouldRefuse`.
