# A transfer that kept moving was cut off after five minutes

**Found by** the independent testers of links and of the HTTP API (links-7, http-9).

**How it showed.** A page of 20 MB never arrived at 0.5 Mbit/s. `import --bulk` loaded nothing at 1.2 Mbit/s.

**Cause.** Both had a limit on the whole time.

**Fix.** A reply's deadline moves on with each MiB. The importer's own limit is gone, since the client's allows for a body's size.

**Cost.** None.

**Test.** `port.TestAReplyThatKeepsMovingOutlastsTheTimeoutUnlessItIsCutOff`, `importer.TestAnAttemptHasNoLimitOfItsOwn`.
