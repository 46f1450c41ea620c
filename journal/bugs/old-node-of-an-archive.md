# An archive's former node was still read

**Found by** the second independent tester of the core.

**How it showed.** An archive got a new node under a new key. A member that was cut off with the old one, and the removed node itself, gave `complete` answers from the old records, a deleted one among them.
And while its node was down, a mirror went on serving a key that had been removed.

**Cause.** A search that named only known archives never doubted its roster, since no newcomer could matter to it. But a name can pass to a newcomer. A removed node answered any search of its own archive, for the sake of exports.
A mirror got rosters only from its node.

**Fix.** Only a search of the planner's own archive is exempt from the doubt, and that has its lease. A removed node answers only an export. A mirror names its roster in each inquiry, and the witnesses send the steps that it lacks.

**Cost.** A planner that hears from fewer than half of the members refuses searches and gets of other archives, even ones that it can reach.

**What failed.** A node that was removed while cut off, and whose writes are not witnessed, still answers its own clients for its own archive. It hears the same silence as one that is merely cut off, and must serve then.

**Test.** The stories `roster-old-node-of-a-named-archive` and `mirror-hears-of-a-removal`, and `node.TestARemovedNodeAnswersOnlyAnExportOfItsOwnArchive`.
