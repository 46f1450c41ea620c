# `--token-file` failed on a file that the node accepts

**Found by** the independent tester of the clients and the map.

**How it showed.** With a comment in `write.token`, `import` said that no node answered.

**Cause.** The command had its own way to read the file.

**Fix.** It uses the node's reader.

**Cost.** None.

**Test.** `TestATokenFileIsReadAsTheNodeReadsIt` in `cmd/tidewater`.
