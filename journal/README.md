# Journal

One entry for each design decision: the problem, the options that were tried with their figures, and why one won.
Figures are of the commit that was measured. The current ones are in [docs/performance.md](../docs/performance.md).
The code of the options that lost is in [experiments](../experiments), where each patch names the commit that it applies to. Bugs have [their own index](bugs/README.md).

## Start here

Read [How it works](../docs/how-it-works.md) first. These entries give the reasons for its main parts.

| Question | Entries |
| --- | --- |
| What proves that an archive cannot match? | [manifest-format](manifest-format.md), then [tiers](tiers.md) |
| How long does that proof hold, and how does it spread? | [freshness](freshness.md), [gossip](gossip.md) |
| Whom does a search ask, and when does it stop? | [outranking](outranking.md), [one-planner](one-planner.md) |
| How does one archive answer, up to billions of records? | [engine](engine.md), [segment-format](segment-format.md), [shelves](shelves.md) |
| What happens when a machine fails? | [witnessed-writes](witnessed-writes.md), [register](register.md) |
| How do members talk over poor lines and through NAT? | [pacing](pacing.md), [relays](relays.md) |
| What happens in an overload? | [swing](swing.md) |
| How do we know that it is right, and how fast? | [simulation](simulation.md), [history-checker](history-checker.md), [check-of-queues-and-absences](check-of-queues-and-absences.md), [full-size](full-size.md) |

Each subject below lists the current design first. Where an entry holds only *in part*, its first lines say what replaced the rest.
A *record* tells of runs or checks on the code of its time. A *superseded* design is kept for what it taught.

## Ruling archives out

| Current | Subject |
| --- | --- |
| [manifest-format](manifest-format.md) | The format: one tree for all tiers, words by square, and heads inside their signatures |
| [tiers](tiers.md) | Tiers, runs, folds and keepers, as built; an owner that dies after signing; what a keeper holds at 60 billion |
| [fewer-versions](fewer-versions.md) | A pace of 20 s, and what it leaves of a lease |
| [fewer-keepers](fewer-keepers.md) | Three keepers in a group, chosen with no vote; what they hold at 60 billion |
| [spreading-layers](spreading-layers.md) | The burst of layers after a take-over; a tree of keepers; tiers that two machines share; why proofs grow with writes |
| [cold-tiers](cold-tiers.md) | Tiers and kept layers through the cache of pages; the disk in admission; a node with files of ten times its memory |
| [long-lists](long-lists.md) | Every use of a word with up to 256, wider neighbours, and the kinds of search that still ask for nothing |
| [periods](periods.md) | A word for each half year, for searches of an area in the past |
| [heads](heads.md) | RSA heads, edits, short beats and the switch from 0.3.0, as built |
| [freshness](freshness.md) | When a manifest may rule a node out |
| [gossip](gossip.md) | Six neighbours, a tree for each origin, and rounds |
| [fresh-keys](fresh-keys.md) | Sending each version's keys, or leaving fresh records open |
| [spans](spans.md), in part | Ruling out words that never meet, by their times and neighbours |
| [summary](summary.md), in part | One summary that merges by union, stored with the segments |
| [manifest](manifest.md), in part | What every node holds of every other |
| [slices](slices.md), in part | Slicing filters by word |
| [kept-filters](kept-filters.md), in part | Keepers, or everyone holding every filter |

| Record | Subject |
| --- | --- |
| [saturation](saturation.md) | Filters of very large archives |

| Superseded | Subject | By |
| --- | --- | --- |
| [filter-keys](filter-keys.md) | Which keys go in the word filter | [manifest-format](manifest-format.md) |
| [words-by-place](words-by-place.md) | Bounding a rank by a word's age in a place | [manifest-format](manifest-format.md) |
| [seals](seals.md) | Taking a version without checking its signature, and why that was given up | [heads](heads.md) |

## Planning a search

| Current | Subject |
| --- | --- |
| [outranking](outranking.md) | Asking in waves, and stopping when the page is proved |
| [one-planner](one-planner.md) | Weighing CPU, bytes and round trips, and proving the silent |
| [hints](hints.md) | Why wide searches were late at their true density; hints before proofs; large archives first; what a keeper reads |
| [buying-less](buying-less.md) | Fewer blind asks across sites, and the floor before most proofs |
| [weights-from-keepers](weights-from-keepers.md) | Counts of words in the tiers, so that relevance asks few |
| [proved-counts](proved-counts.md) | What it would cost to check keepers' counts against the signed tiers |
| [fast-paths](fast-paths.md) | Each threshold outside the index that turns a path on, and the test that forces it |
| [weak-members](weak-members.md) | Slow machines, poor lines, handing searches to a mirror, and stalls that pass for a queue |
| [thin-rounds](thin-rounds.md) | Sharing a thin uplink between rounds of witnessing and word filters |
| [planner](planner.md), in part | One wave of asks, and asking again for winners |
| [releases](releases.md) | Releasing a remote client's records without a message for each ask |
| [old-programs](old-programs.md) | What went with the releases before 0.5.0, and what had to stay |
| [faulty-member](faulty-member.md), in part | One member with a buggy build |
| [machines](machines.md) | Telling an archive from its machines |

| Superseded | Subject | By |
| --- | --- | --- |
| [weights-by-sample](weights-by-sample.md) | Whether a sample of archives can weigh words for relevance | [weights-from-keepers](weights-from-keepers.md) |
| [scouts](scouts.md) | A floor for the page before most archives are asked | [outranking](outranking.md) |

## What a search means

| Current | Subject |
| --- | --- |
| [geometry](geometry.md) | One geometry, exact and planar |
| [tokenizer](tokenizer.md) | The second tokenizer, and second readings |
| [stems](stems.md) | Other forms of a word |
| [finding](finding.md) | Snippets, the thesaurus and other languages |
| [suggestions](suggestions.md) | Corrections come from a sample of archives, and then from those that the word filters choose |
| [unplaced](unplaced.md) | Records with no position are counted by a second search, which the cells prune |
| [photographs](photographs.md) | A thumbnail lives in its record, and a JPEG is read at an eighth of its size |
| [filters](filters.md) | Property filters |
| [aggregation](aggregation.md) | Counts by group |
| [orders](orders.md) | Sorting by a property or by distance, and a property's figures for each group |
| [hidden](hidden.md) | Records that not everyone may see |
| [held-back](held-back.md) | Holding back new rows, in place of guessing which is a hidden record |
| [guards-fail-closed](guards-fail-closed.md) | A first import says who may see it, and a guard follows its rows |
| [changes-that-concern](changes-that-concern.md) | Whom a follower need not ask |
| [shared-finds](shared-finds.md) | Writes that share their calls to shelves, and what else a write costs |
| [changes](changes.md) | What changed, and forwarding it |

## Storing and searching one archive

| Current | Subject |
| --- | --- |
| [engine](engine.md), in part | A segment format of our own |
| [segment-format](segment-format.md) | Segment 5, the catalogue and the log's bodies: slices of time, smaller records, hidden ones and shelves |
| [segment-5](segment-5.md) | Building segment 5: the sorted build as a policy of the store, groups of 256, and what counts gained |
| [one-builder](one-builder.md) | One builder for flushes and loads, with entries and sketches as its byproducts; what a record costs to load |
| [making-tiers](making-tiers.md) | Shelves build the layers of a large fold among themselves; what their entries are made of |
| [bulk-import](bulk-import.md) | A bulk import: one reading of the file, one coding of each body, and a fold after the merge |
| [dense](dense.md) | Loads, counts and cold pages at the density of 3 billion |
| [sections](sections.md), in part | A segment of tagged sections |
| [log-and-merges](log-and-merges.md), in part | The log and the merges |
| [store-parts](store-parts.md) | The parts of the store, and what each owns |
| [store-log](store-log.md) | Pending entries, marks, runs and the gone in the store's log and catalogue |
| [cuts](cuts.md), in part | Rewriting full segments by era and place |
| [largest-node](largest-node.md), in part | Costs that grew with the number of segments |
| [shelves](shelves.md) | One archive on many machines |
| [shelves-at-size](shelves-at-size.md) | Sketches, shared folds and hedges for 3 billion records; doubling the shelves |
| [wake-ups](wake-ups.md), in part | The system calls and wake-ups of an ask at a head and its shelves; a shelf that is slow now and then |
| [waking-less](waking-less.md) | The ledger of an ask and a call; threads, packets and the largest head; slow machines with one copy; sketches by time, which failed |
| [page-cache](page-cache.md) | A cache of checked pages in place of faults: batches, its size, and fewer reads in fewer rounds |
| [out-of-memory](out-of-memory.md), in part | Ten billion records on small shared machines: the deal, the load and a cold cache; the last figures for loads, counts and doubling |

| Record | Subject |
| --- | --- |
| [disk](disk.md) | Less disk on 30 small archives |
| [cold-start](cold-start.md) | What a cache reads in after a start, and shares of a machine's memory by need |
| [cold-rounds](cold-rounds.md) | Promises and scouts: fewer reads and rounds; dear asks give way; what needs a new format |
| [near-lists](near-lists.md) | Wide asks from memory: the section `postings`, fine ticks and sifting scouts; why there is no format 6, and no marks |
| [fewer-hits](fewer-hits.md) | Shares of a page for shelves, and short asks of large archives; why pages gain less than counts |
| [stalled-disk](stalled-disk.md) | Why one page fault made all replies late, and scans that wait in system calls |
| [cold-store](cold-store.md) | A store ten times the size of memory |
| [one-node](one-node.md) | What limits one node, and what each change gained |
| [cost-of-writes](cost-of-writes.md) | What a written record costs |

## Links between machines

| Current | Subject |
| --- | --- |
| [link-core](link-core.md) | A core for the link, and requests in `wire.Net` |
| [link-format](link-format.md) | Version 4 of the link |
| [joint-starts](joint-starts.md) | How handshakes are bounded when many nodes start on one machine |
| [jams](jams.md) | Why the network of a host of many members stayed full, and how the links to it now send less |
| [stalls-and-losses](stalls-and-losses.md) | The ledger of a search's packets; telling a stall from a loss; idle paths; trains of datagrams; the waves of a head |
| [pacing](pacing.md) | One paced queue for each node, and retries by datagram |
| [relays](relays.md) | Relays for members behind NAT |
| [transport](transport.md), in part | Links between nodes |
| [datagrams](datagrams.md), in part | Datagrams for asks, replies and addenda |

## Witnesses, mirrors and fail-over

| Current | Subject |
| --- | --- |
| [register](register.md) | One replicated log for a node and its mirror, so that either may lead |
| [lost-site](lost-site.md) | What the loss of a site, or of power, costs searches, and how witnesses are spread |
| [witnesses-at-night](witnesses-at-night.md) | Sets of witnesses that shrink, regions, and members that stay on |
| [terms](terms.md) | Closings, juries and notice of a stop: ruling a member out after its witnesses have gone |
| [resumes](resumes.md) | What a restart within one boot may skip, and why |
| [part-time](part-time.md) | Members for which nobody waits, and the founder that was alone |
| [sole-machine](sole-machine.md) | The register for an archive without a mirror, and what is left of the older protocol |
| [second-machine](second-machine.md) | A mirror that plans, forwards and stages, and the checks of a take-over |
| [hosted-mirrors](hosted-mirrors.md) | A pair's link through a relay, and a mirror at another member |
| [retiring-areas](retiring-areas.md) | Two pledges in place of four |
| [home-lease](home-lease.md) | A node that is cut off answers its own clients, and queues their writes |
| [witness-parts](witness-parts.md) | Dividing the state of `Witness` among parts, and showing that nothing changed |
| [witnessed-writes](witnessed-writes.md), in part | Judging a silent node by its whole manifest |
| [recovery](recovery.md), in part | Knowing that a disk is current |
| [takeover](takeover.md), in part | One process for each key |
| [answering-mirrors](answering-mirrors.md), in part | Mirrors that answer searches |
| [mirrors-across-sites](mirrors-across-sites.md), in part | Mirrors on separate machines, behind NAT, and filling a large one |

| Superseded | Subject | By |
| --- | --- | --- |
| [read-leases](read-leases.md) | Fencing a second process of a mirror | [register](register.md), except for a mirror that is not paired |
| [mirror](mirror.md) | The mirror, and backups | [answering-mirrors](answering-mirrors.md) and [register](register.md) |
| [pledges](pledges.md) | Ruling out a node that cannot speak | [witnessed-writes](witnessed-writes.md) and [retiring-areas](retiring-areas.md) |
| [nodes-down](nodes-down.md) | What nodes that are down cost | [witnessed-writes](witnessed-writes.md) and [retiring-areas](retiring-areas.md) |

## Membership and upgrades

| Current | Subject |
| --- | --- |
| [forks](forks.md) | A roster as a function of its entries |
| [ways-out](ways-out.md) | Stuck rosters, new stewards, new keys and copies of a folder |
| [invitations](invitations.md) | Joining by one code, and admissions that refuse no search |
| [tagged-formats](tagged-formats.md) | Formats that a later release can add to |

| Superseded | Subject | By |
| --- | --- | --- |
| [next-formats](next-formats.md) | The four new formats, and what was agreed where they meet | [tiers](tiers.md), [heads](heads.md), [segment-5](segment-5.md), [link-format](link-format.md) and [register](register.md) |

## Disks and backups

| Current | Subject |
| --- | --- |
| [damage-and-repair](damage-and-repair.md) | Lost buffers, damaged segments and repairs |
| [late-damage](late-damage.md), in part | Damage after a page's check |
| [takedowns](takedowns.md) | Purging deleted bytes, the scrub and a full disk |
| [backup-papers](backup-papers.md) | The roster and settings in a backup |
| [shared-backups](shared-backups.md) | Backups that copy each segment once, to a folder or a bucket |

## Overload and the clients' port

| Current | Subject |
| --- | --- |
| [busy-planners](busy-planners.md) | Why a busy planner collapsed, why no stranger may plan for it, and how a stall is told from an overload |
| [writes-last](writes-last.md) | Who yields in an overload, and the rate of 1,000 nodes against 0.5.0 |
| [swing](swing.md) | Why the first price swung among 1,000 nodes, and the median lag in its place |
| [small-overloads](small-overloads.md) | Overload in small alliances, and on a few slow machines |
| [stale-readings](stale-readings.md) | Old reports, old asks and missing readings in an overload |
| [shares](shares.md) | Fair shares for clients |
| [memory-budget](memory-budget.md) | A budget for the memory of requests |
| [write-order](write-order.md) | Writes take effect in the order of arrival |
| [alarm](alarm.md) | A reply that leaves on time, whatever its handler waits for |
| [waking](waking.md) | A planner that wakes from a pause |
| [admission](admission.md), in part | The owner's queue, greedy searches, and a first price set by queue delay |

| Superseded | Subject | By |
| --- | --- | --- |
| [overload](overload.md) | Shedding by how long messages wait | [admission](admission.md) and [swing](swing.md) |

## Files, the map and packaging

| Current | Subject |
| --- | --- |
| [importing](importing.md) | Importing files that people made |
| [columns](columns.md) | One reading for each column |
| [structures-and-codes](structures-and-codes.md) | Lists and objects in cells, columns of codes, later dates, and the split of the importer |
| [file-formats](file-formats.md) | Workbooks, gzip, GeoParquet, and CSV for DuckDB |
| [one-reading](one-reading.md) | An import acts on one reading, and looks again before it deletes |
| [sources](sources.md) | Imports that cannot lose records |
| [cut-and-edited-files](cut-and-edited-files.md) | Files that were cut, edited or paged |
| [following](following.md) | Following a database or a service |
| [exports](exports.md) | Exports that retry, resume and run in lanes |
| [odd-records](odd-records.md) | Records that break a client |
| [map](map.md) | The map page |
| [map-speed](map-speed.md) | Where the page's time goes |
| [service](service.md) | The package under a real systemd |

## Checking

| Current | Subject |
| --- | --- |
| [simulation](simulation.md) | The real code under a seed |
| [stepped-core](stepped-core.md) | The write and the start as steps that the simulation runs |
| [test-network](test-network.md) | Internet links for a simulated alliance of 1,000, and for real processes |
| [history-checker](history-checker.md) | Judging what clients saw |
| [planted-faults](planted-faults.md) | Breaking the product to see that a test fails, and a second look at changed fault tests |
| [checks](checks.md) | Checks side by side, and tests of whole nodes |
| [deep-run](deep-run.md) | The first run of all the deep checks, and what it found |
| [virtual-clock](virtual-clock.md) | End-to-end tests with the whole program linked in |

| Record | Subject |
| --- | --- |
| [check-of-queues-and-absences](check-of-queues-and-absences.md) | The promises at 78ccede8, from 2 to 300 members, with queued writes, loss of power and the seams |
| [check-of-the-last-fixes](check-of-the-last-fixes.md) | The promises at be52363d and 0a789970, from 2 to 300 members: cases and violations |
| [last-check](last-check.md) | Every promise from 2 to 300 members, with orders, shared tiers and joining: cases and violations |
| [check-of-one-register](check-of-one-register.md) | The one register, hidden records, hosted mirrors and changes, under load and faults |
| [check-of-fail-over-and-shelves](check-of-fail-over-and-shelves.md) | Either machine, and shelves, under load and faults: cases and violations |
| [check-of-links-and-tiers](check-of-links-and-tiers.md) | Relays, heads, tiers and the planner, under load and faults |
| [check-of-the-seams](check-of-the-seams.md) | Held reads, lazy releases and the new cores, under load and faults |
| [check-of-the-first-fixes](check-of-the-first-fixes.md) | The first fixes after 0.4.0: replaced scripts, and leads with no test |
| [changed-fault-tests](changed-fault-tests.md) | Which fault tests and judges changed, review by review, and which are weaker for it |
| [trial-of-the-builder](trial-of-the-builder.md) | The one builder, its parser and its byproducts against 916b90f9: cases and differences |
| [trial-of-imports](trial-of-imports.md) | Held-back rows across releases, structures in cells, and stars |
| [trial-of-pictures-and-followers](trial-of-pictures-and-followers.md) | Photographs, suggestions, weights and followers against hidden records, damage and restores |
| [trial-of-words-and-loads](trial-of-words-and-loads.md) | The bulk import, tokenizer 5 across an upgrade, snippets, stems and the thesaurus |
| [trial-of-pace-and-keepers](trial-of-pace-and-keepers.md) | The slower pace, fewer keepers and an upgrade, on 120 nodes and in the simulation |
| [trial-of-cold-load-and-upkeep](trial-of-cold-load-and-upkeep.md) | Periods, cold reads and the folds of shelves under faults, and what the new order of overload costs searches |
| [trial-of-stalls-and-losses](trial-of-stalls-and-losses.md) | Networks that turn bad, a deep buffer, and the collapses on Internet links with members down |
| [trial-of-nights](trial-of-nights.md) | Clones, debts, queues, marks and shrunken witnesses on real processes, and why a week stays the default |
| [trial-of-closings](trial-of-closings.md) | Closings, juries and notice under forks, old folders and an upgrade, and the model beside the code |
| [trial-of-hints-and-backlogs](trial-of-hints-and-backlogs.md) | Hints against faulty keepers and those of 0.5.0; two faults in the estimate of a planner's backlog |
| [specs](specs.md) | The code against the specifications that it relies on |
| [chance](chance.md) | Tests that failed by chance |

## Measuring

| Current | Subject |
| --- | --- |
| [measuring](measuring.md) | The corpus, the oracle and the driver |
| [loading-in-time](loading-in-time.md) | Nodes that take finished segments, hosts that pass pieces on, dealing by cores, and a load of 3 billion in ten minutes |
| [ready-for-sixty](ready-for-sixty.md) | The recipe of the run; late replies; dealing planners, keepers and noisy machines; the fold of twelve tiers; recovering a run; what the check needs |
| [many-machines](many-machines.md), in part | A run of 600 machines that needs no person, and goes on without those that are lost |
| [field](field.md) | A yardstick with the traits of real collections |
| [crowd](crowd.md) | Why 1,000 nodes on one machine failed by a hair, and what is left |
| [whole-machine](whole-machine.md) | Sessions for busy nodes, spaced rounds that gained nothing, and the rate after the new formats |
| [one-machine](one-machine.md) | A thousand processes on one kernel |

| Record | Subject |
| --- | --- |
| [last-timings](last-timings.md) | Every target beside its last measure; 1,000 nodes, small alliances, one node and Internet links against 0.5.0 and OpenSearch |
| [holdout-after-upkeep](holdout-after-upkeep.md) | The rate of 1,000 nodes on `holdout` against 0.5.0, and the first trial after a start |
| [where-the-time-goes](where-the-time-goes.md) | The load and the searches of 0.5.0, on four servers within one machine |
| [trial-of-the-page-cache](trial-of-the-page-cache.md) | The cache against 0.5.0 in small cgroups: many processes, large writes, damage and a stalled disk |
| [trial-of-postings-and-waves](trial-of-postings-and-waves.md) | The section `postings` across releases and under damage; waves to paused and dead shelves |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes since 0.4.0 cost 1,000 nodes, a pair's writes and an import |
| [full-size](full-size.md) | From one billion records up, on hundreds of machines: each run's question, figures and limits |
| [versions-and-survey](versions-and-survey.md) | The fixed cost of versions, and the rate on the `survey` mix |
| [hundred-million](hundred-million.md) | Why 100 million records fail on one machine, and the rate on the `holdout` mix |
| [timer-and-releases-at-scale](timer-and-releases-at-scale.md) | What stopping the lookout's timer and lazy releases gain among 1,000 nodes |
| [ten-billion](ten-billion.md) | `field` on separate machines, at one and ten billion records |
| [true-density](true-density.md) | Fifty archives of the full mean size, on machines whose files are twice their memory |
| [rate](rate.md) | 1,000 nodes on `field`: every run, old and new |
| [opensearch](opensearch.md) | Side by side with OpenSearch |
| [separate-machines](separate-machines.md) | 1,000 nodes on separate machines |
| [figures-of-0.3.0](figures-of-0.3.0.md) | The figures of 0.3.0: overloads, greedy clients, mirrors, one large node and OpenSearch |
| [standard-corpus](standard-corpus.md) | The figures of 0.2.0, on the kinder corpus |
| [baseline](baseline.md) | The baseline, and the gain on it |
