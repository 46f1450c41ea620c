# The old copy of a moved mirror ran on, and took its links

**Found by** the independent tester of the operator's tools (operator-4).

**How it showed.** The old folder of a mirror was started after a move. Its lease kept it from answering, but it fought the real one for the members' links. While the node was down, half of the searches were refused.

**Cause.** A mirror looked for a twin only at its start, at the address in its own, old roster. Once it listened, it could not tell a twin from itself.

**Fix.** Each process's certificate has a random serial number. A mirror that its node is not reaching looks at its address in the roster every second, until it has found its own certificate there. It exits if it finds another with its key. The witnesses bring it the move.

**Cost.** A mirror that cannot reach its own public address dials it once a second while its node is away.

**Test.** `TestTheOldCopyOfAMovedMirrorExits` in `cmd/tidewater`.
