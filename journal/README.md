# Journal

One entry for each design decision: the problem, the options that were tried with their figures, and why one won.
Figures are of the commit that was measured. The current ones are in [docs/performance.md](../docs/performance.md).
The code of the options that lost is in [experiments](../experiments), where each patch names the commit that it applies to.
[bugs](bugs) has one entry for each bug: who found it, how it showed, its cause, the fix and its cost, and its test.

## Ruling archives out

| Entry | Subject |
| --- | --- |
| [summary](summary.md) | One summary that merges by union, stored with the segments |
| [words-by-place](words-by-place.md) | Bounding a rank by a word's age in a place |
| [spans](spans.md) | Ruling out words that never meet, by their times and neighbours |
| [fresh-keys](fresh-keys.md) | Sending each version's keys, or leaving fresh records open |
| [manifest](manifest.md) | What every node holds of every other |
| [filter-keys](filter-keys.md) | Which keys go in the word filter |
| [slices](slices.md) | Slicing filters by word |
| [kept-filters](kept-filters.md) | Keepers, or everyone holding every filter |
| [saturation](saturation.md) | Filters of very large archives |
| [freshness](freshness.md) | When a manifest may rule a node out |
| [gossip](gossip.md) | Six neighbours, a tree for each origin, and rounds |
| [seals](seals.md) | Taking a version without checking its signature, and why that was given up |
| [manifest-format](manifest-format.md) | One tree for all tiers, words by square, and heads inside their signatures |
| [long-lists](long-lists.md) | Every use of a word with up to 256, wider neighbours, and the kinds of search that still ask for nothing |
| [tiers](tiers.md) | Tiers, runs, folds and keepers, as built; an owner that dies after signing; what a keeper holds at 60 billion |
| [heads](heads.md) | RSA heads, edits, short beats and the switch from 0.3.0, as built |

## Searching

| Entry | Subject |
| --- | --- |
| [planner](planner.md) | One wave of asks, and asking again for winners |
| [scouts](scouts.md) | A floor for the page before most archives are asked |
| [one-planner](one-planner.md) | Weighing CPU, bytes and round trips, and proving the silent |
| [weak-members](weak-members.md) | Slow machines, poor lines, handing searches to a mirror, and stalls that pass for a queue |
| [outranking](outranking.md) | Asking in waves, and stopping when the page is proved |
| [tokenizer](tokenizer.md) | The second tokenizer |
| [sections](sections.md) | A segment of tagged sections |
| [largest-node](largest-node.md) | Costs that grew with the number of segments |
| [cuts](cuts.md) | Rewriting full segments by era and place |
| [segment-5](segment-5.md) | Building segment 5: the sorted build as a policy of the store, groups of 256, and what counts gained |
| [dense](dense.md) | Loads, counts and cold pages at the density of 3 billion |
| [segment-format](segment-format.md) | Segment 5, the catalogue and the log's bodies: slices of time, smaller records, hidden ones and shelves |
| [store-log](store-log.md) | Pending entries, marks, runs and the gone in the store's log and catalogue |
| [shelves](shelves.md) | One archive on many machines |
| [shelves-at-size](shelves-at-size.md) | Sketches, shared folds and hedges for 3 billion records; doubling the shelves |
| [shared-backups](shared-backups.md) | Backups that copy each segment once, to a folder or a bucket |
| [overload](overload.md) | Shedding by how long messages wait |
| [admission](admission.md) | One price in its place, set by queue delay |
| [swing](swing.md) | Why that price swung among 1,000, and the median lag in its place |
| [stale-readings](stale-readings.md) | Old reports, old asks and missing readings in an overload |
| [small-overloads](small-overloads.md) | Overload in small alliances, and on a few slow machines |
| [releases](releases.md) | Releasing a remote client's records without a message for each ask |
| [datagrams](datagrams.md) | Datagrams for asks, replies and addenda |
| [filters](filters.md) | Property filters |
| [aggregation](aggregation.md) | Counts by group |
| [orders](orders.md) | Sorting by a property or by distance, and a property's figures for each group |
| [stems](stems.md) | Other forms of a word |
| [transport](transport.md) | Links between nodes |
| [link-core](link-core.md) | A core for the link, and requests in `wire.Net` |
| [link-format](link-format.md) | Version 4 of the link |
| [pacing](pacing.md) | One paced queue for each node, and retries by datagram |
| [relays](relays.md) | Relays for members behind NAT |
| [engine](engine.md) | A segment format of our own |
| [one-node](one-node.md) | What limits one node, and what each change gained |
| [cost-of-writes](cost-of-writes.md) | What a written record costs |
| [disk](disk.md) | Less disk on 30 small archives |
| [cold-store](cold-store.md) | A store ten times the size of memory |
| [geometry](geometry.md) | One geometry, exact and planar |

## Surviving faults

| Entry | Subject |
| --- | --- |
| [log-and-merges](log-and-merges.md) | The log and the merges |
| [damage-and-repair](damage-and-repair.md) | Lost buffers, damaged segments and repairs |
| [write-order](write-order.md) | Writes take effect in the order of arrival |
| [takedowns](takedowns.md) | Purging deleted bytes, the scrub and a full disk |
| [memory-budget](memory-budget.md) | A budget for the memory of requests |
| [witnessed-writes](witnessed-writes.md) | Judging a silent node by its whole manifest |
| [forks](forks.md) | A roster as a function of its entries |
| [ways-out](ways-out.md) | Stuck rosters, new stewards, new keys and copies of a folder |
| [takeover](takeover.md) | One process for each key |
| [register](register.md) | One replicated log for a node and its mirror, so that either may lead |
| [one-machine](one-machine.md) | The register for an archive without a mirror, and what is left of the older protocol |
| [hosted-mirrors](hosted-mirrors.md) | A pair's link through a relay, and a mirror at another member |
| [second-machine](second-machine.md) | A mirror that plans, forwards and stages, and the checks of a take-over |
| [faulty-member](faulty-member.md) | One member with a buggy build |
| [next-formats](next-formats.md) | The four new formats, and what was agreed where they meet |
| [tagged-formats](tagged-formats.md) | Formats that a later release can add to |
| [late-damage](late-damage.md) | Damage after a page's check |
| [pledges](pledges.md) | Ruling out a node that cannot speak |
| [retiring-areas](retiring-areas.md) | Two pledges in place of four |
| [nodes-down](nodes-down.md) | What nodes that are down cost |
| [recovery](recovery.md) | Knowing that a disk is current |
| [waking](waking.md) | A planner that wakes from a pause |
| [mirror](mirror.md) | The mirror, and backups |
| [answering-mirrors](answering-mirrors.md) | Mirrors that answer searches |
| [machines](machines.md) | Telling an archive from its machines |
| [read-leases](read-leases.md) | Fencing a second process of a mirror |
| [mirrors-across-sites](mirrors-across-sites.md) | Mirrors on separate machines, behind NAT, and filling a large one |

## For users

| Entry | Subject |
| --- | --- |
| [importing](importing.md) | Importing files that people made |
| [columns](columns.md) | One reading for each column |
| [file-formats](file-formats.md) | Workbooks, gzip, GeoParquet, and CSV for DuckDB |
| [following](following.md) | Following a database or a service |
| [exports](exports.md) | Exports that retry, resume and run in lanes |
| [hidden](hidden.md) | Records that not everyone may see |
| [changes](changes.md) | What changed, and forwarding it |
| [shares](shares.md) | Fair shares for clients |
| [sources](sources.md) | Imports that cannot lose records |
| [cut-and-edited-files](cut-and-edited-files.md) | Files that were cut, edited or paged |
| [odd-records](odd-records.md) | Records that break a client |
| [map](map.md) | The map page |
| [map-speed](map-speed.md) | Where the page's time goes |
| [service](service.md) | The package under a real systemd |
| [specs](specs.md) | The code against the specifications that it relies on |

## Checking and measuring

| Entry | Subject |
| --- | --- |
| [simulation](simulation.md) | The real code under a seed |
| [stepped-core](stepped-core.md) | The write and the start as steps that the simulation runs |
| [test-network](test-network.md) | Internet links for a simulated alliance of 1,000, and for real processes |
| [history-checker](history-checker.md) | Judging what clients saw |
| [chance](chance.md) | Tests that failed by chance |
| [last-check](last-check.md) | Each promise on the last code: cases and violations |
| [check-of-the-seams](check-of-the-seams.md) | Held reads, lazy releases and the new cores, under load and faults |
| [check-of-links-and-tiers](check-of-links-and-tiers.md) | Relays, heads, tiers and the planner, under load and faults |
| [changed-fault-tests](changed-fault-tests.md) | Which fault tests changed with the new formats, and which are weaker for it |
| [check-of-fail-over-and-shelves](check-of-fail-over-and-shelves.md) | Either machine, and shelves, under load and faults: cases and violations |
| [check-of-one-register](check-of-one-register.md) | The same for the one register, hidden records, hosted mirrors and changes |
| [checks](checks.md) | Checks side by side, and tests of whole nodes |
| [planted-faults](planted-faults.md) | Breaking the product to see that a test fails, and a second look at changed fault tests |
| [measuring](measuring.md) | The corpus, the oracle and the driver |
| [field](field.md) | A yardstick with the traits of real collections |
| [timer-and-releases-at-scale](timer-and-releases-at-scale.md) | What stopping the lookout's timer and lazy releases gain among 1,000 nodes |
| [rate](rate.md) | 1,000 nodes on `field`: every run, old and new |
| [baseline](baseline.md) | The baseline, and the gain on it |
| [standard-corpus](standard-corpus.md) | The figures of 0.2.0, on the kinder corpus |
| [opensearch](opensearch.md) | Side by side with OpenSearch |
| [one-machine](one-machine.md) | A thousand processes on one kernel |
| [whole-machine](whole-machine.md) | Sessions for busy nodes, spaced rounds that gained nothing, and the rate after the new formats |
| [crowd](crowd.md) | Why 1,000 nodes on one machine failed by a hair, and what is left |
| [versions-and-survey](versions-and-survey.md) | The fixed cost of versions, and the rate on the `survey` mix |
| [separate-machines](separate-machines.md) | 1,000 nodes on separate machines |
| [ten-billion](ten-billion.md) | The same with `field`, at one and ten billion records |
| [full-size](full-size.md) | A billion records, all mirrored, with the new planner and register; machines whose networks jam |
