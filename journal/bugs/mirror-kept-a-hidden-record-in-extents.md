# A hidden record stayed in extents while its paired node was down

**Found by** the independent tester of the latest fixes (recent-5).

**How it showed.** A paired node acknowledged a hiding and was killed. Its mirror answered 404 for the record, but a minute later readers with no token still got its place and names of properties.

**Cause.** Only a leader signs manifests, and a mirror took over only for a write. The node's last manifest stayed in use.

**Fix.** A mirror takes over if nobody has led for 4 s, unless the node has led for 10 minutes on end since the last hiding and the shelves are rewritten. A mirror that has just started counts every earlier hiding as new. The tester's script now finds the record gone at its first look, after 10 s.

**Cost.** Such a mirror leads though there is no write, even if the node had rebuilt its manifest.

**What was not built.** A manifest does not say which hidings it follows, and that would be a new format. The two machines' outlines also differ without a hiding, so comparing them tells little.

**What remains.** A node with no paired mirror, or whose mirror has too few witnesses to lead, leaves its last manifest until it returns. So does one that needs over 10 minutes to rebuild it, and stops before that.

**Test.** `sim.TestAMirrorReplacesAManifestThatTellsOfAHiddenRecord`.
