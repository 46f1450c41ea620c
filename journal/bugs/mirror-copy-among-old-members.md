# A copy of a mirror was not fenced beside members of 1a33730

**Found by** the designer of the mirrors' leases, who recorded it as a limit (K12).

**How it showed.** By reasoning. A mirror of that commit answers with no lease, a witness of it lists none, and a node of it waits for none. With any of them, a copy of the mirror could return a deleted record.

**Cause.** A planner asked every mirror that a pledge named, whether or not those three kept leases.

**Fix.** "Unknown" refuses. A planner asks a mirror only if it holds manifests of the node and of all its witnesses, and each is of a later release.
A mirror signs no manifest, and its replies do not show its release. But that commit does not know an era by its full name, and all later ones do. So a manifest gives the name of its node's first era, and each ask of the mirror demands that, as `after` would.
This also stops a forgotten process of that commit after the real mirror has been upgraded.

**Cost.** During an upgrade from 1a33730 an archive is missing while its node is down. So it is while a planner has no manifest of one of its witnesses. A manifest that names a mirror has about 12 more bytes.
A node of 3b1e79d or 3125d45 gives no era, so its mirror must not be older than it is, and planners of earlier releases ask as before.

**What failed.** Having the node leave an old mirror out of its pledge misses the forgotten process, which answers under any pledge. A new required field in the ask would silence mirrors of the last two releases too.

**Test.** `witness.TestNoMirrorIsAskedWhileItsNodeOrAWitnessMayKeepNoLeases` and `sim.TestEveryAskOfAMirrorIsOneThatALeaselessMirrorRefuses`.
We also ran real builds of all four in eight mixes. A new planner refused the three that had 1a33730, and got complete answers in the other five.
