# A page that the disk could not read was not taken for damage

**Found by** the independent tester of storage (storage-15, storage-16), and the tester who followed up the leads (leads-12c).

**How it showed.** A bad sector in an id filter failed one write in eleven, and nothing named or mended the file. One in the log made `serve` exit and `accept-loss` refuse, and a mirror never repaired it.

**Cause.** Only a wrong checksum counted as damage. The filter, the footers and the parity were read in place with no thought of a fault, and a file that was read whole failed with the first bad page.

**Fix.** `vfs.ReadAll` reads such a file again page by page, and returns a page that stays unreadable as bytes that pass no checksum. So the log, the catalogue and every state file take the path of wrong bytes.
In a segment, a fault in the filter, a footer, a checksum or the parity is passed over as wrong bytes there are, and raises the alarm.

**Cost.** A disk that fails two reads in a row and then recovers is taken for damaged. What is replaced is kept as `damaged-*`.

**Test.** `index.TestAnUnreadableIDFilterRaisesTheAlarm`, `index.TestAnyFourPagesInARowHeal`, `store.TestAnUnreadablePageOfTheLogIsDamage`.
