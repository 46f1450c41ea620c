# Bugs

One entry for each bug: who found it, how it showed, its cause, the fix and its cost, and its test.
An entry that is not listed under [Open](#open) is closed, though it may name a narrow limit of its fix. The design is in [the journal](../README.md).

## Open

Most of these are fixed in part. The [known issues](../../docs/known-issues.md) say what to do, and also have the bugs that have no entry here.

| Can lose a record or give a wrong answer | Entry |
| --- | --- |
| A lone node can miss that its disk went back | [unwitnessed-rollback](unwitnessed-rollback.md) |
| A clone of such a node runs beside its original | [clone-and-original](clone-and-original.md) |
| A founder that goes back to being alone, and is cut off, calls its answers complete | [founder-once-alone](founder-once-alone.md) |
| Too many old or lying witnesses can hide a write. Three of six down stop writes | [what-the-quorums-cannot-bear](what-the-quorums-cannot-bear.md) |
| Damage from before the upgrade can cost a segment | [segment-lost-whole](segment-lost-whole.md) |
| `--sync` can follow a cut that takes only rows which had moved to the end | [sync-trusted-guesses](sync-trusted-guesses.md) |
| A page of JSON that names the next in unknown words passes for whole | [other-inputs-of-the-same-kinds](other-inputs-of-the-same-kinds.md) |
| An unlisted stand-in date is stored as a date | [stand-in-dates](stand-in-dates.md) |
| An edited row whose id was changed too is stored again | [twins-by-respelled-ids](twins-by-respelled-ids.md) |
| A record can follow its delete if the client's node and its warden are frozen for 9 s | [record-sent-again-after-delete](record-sent-again-after-delete.md) |
| A record can follow its delete if the network holds a packet for over 9 s | [record-waits-in-the-uplink](record-waits-in-the-uplink.md) |
| A failed write can show and then vanish, with no paired mirror | [failed-write-seen-and-gone](failed-write-seen-and-gone.md) |
| False statistics can sway the order by relevance | [weights-not-of-one-index](weights-not-of-one-index.md) |
- [Weights passed over an archive whose mirror answered](weights-passed-over-a-mirror.md)
| A lying relay and a wrong clock can make a silent member seem fresh | [old-beat-made-young](old-beat-made-young.md) |
| A node can show a lower version after a snapshot, if its clock is behind | [own-version-dipped](own-version-dipped.md) |
| One liar can give a node its lease beside its clone | [clone-beside-a-liar](clone-beside-a-liar.md) |
| Under a new charter, a pair that cannot be dialled waits for its steward | [new-charter-stranded-a-guest](new-charter-stranded-a-guest.md) |
| A proxy that adds no header can pass for a local program | [bare-proxy-opened-a-private-node](bare-proxy-opened-a-private-node.md) |
| A machine whose clocks stood still keeps its lease | [stopped-clocks-kept-beats-young](stopped-clocks-kept-beats-young.md) |
| A lone node that starts with a slow clock hides records whose embargo has ended | [a-lone-slow-clock-hid-records](a-lone-slow-clock-hid-records.md) |
| Among over 600 archives, a cursor can miss a loss | [cursors-hash-was-short](cursors-hash-was-short.md) |
| A part can lose rows that equal another part's | [notes-of-parts-knew-no-rows](notes-of-parts-knew-no-rows.md) |
| A stray hidden row can hide its namesake | [other-tables-rows-hid-records](other-tables-rows-hid-records.md) |
| Losses and wrong answers that have no cure | [wrong-answers-with-no-cure](wrong-answers-with-no-cure.md) |
| An undo makes a source's setting a record's own | [undo-made-a-setting-a-records-own](undo-made-a-setting-a-records-own.md) |
| An overtaken sync can add a row whose delete was purged | [sync-adds-rows-after-a-restart](sync-adds-rows-after-a-restart.md) |
| A hidden row can return as public across the upgrade from 0.5.0 | [hidden-rows-across-the-upgrade](hidden-rows-across-the-upgrade.md) |
| An export can outlast a restore, with lost records in it | [export-outlasted-a-restore](export-outlasted-a-restore.md) |
| A cached file can confirm its own gap | [cached-page-hid-a-row](cached-page-hid-a-row.md) |
| A boat's copy can bring back a deleted record | [boats-copy-revived-a-record](boats-copy-revived-a-record.md) |
| `purge` does not reach backups | [purge-does-not-reach-backups](purge-does-not-reach-backups.md) |
| Rows that have two readings | [rows-with-two-readings](rows-with-two-readings.md) |
| Extents tell of a record that was just hidden | [outline-tells-of-a-record-just-hidden](outline-tells-of-a-record-just-hidden.md) |
| A sync can miss a row that an earlier one adds just before it writes | [older-sync-added-deleted-rows](older-sync-added-deleted-rows.md) |
| Parts that came during every read starved a followed source | [parts-starved-a-followed-source](parts-starved-a-followed-source.md) |
| A job whose syncs always overlap adds no new rows | [overlapping-syncs-add-no-rows](overlapping-syncs-add-no-rows.md) |
| An edited line or polygon can keep its `bbox` | [moved-point-kept-its-bbox](moved-point-kept-its-bbox.md) |
| A cursor with no numbering can miss a dropped member | [a-drop-refused-sound-cursors](a-drop-refused-sound-cursors.md) |
| So can any, at a later mirror | [later-mirror-knew-no-drop](later-mirror-knew-no-drop.md) |
| A cursor that has been at a node which lagged can be told of a newcomer's earlier hidings | [now-was-taken-for-the-start](now-was-taken-for-the-start.md) |

| Costs time, memory or a refusal | Entry |
| --- | --- |
| Ended embargoes make a cursor too long for a URL | [embargoes-lengthen-a-cursor](embargoes-lengthen-a-cursor.md) |
| A stall of most of a large alliance refuses broad searches | [a-burst-is-priced](a-burst-is-priced.md) |
| A node without the CPU to refuse its requests is late | [late-in-an-overload](late-in-an-overload.md) |
| A first ask over a cold link can miss its deadline | [cold-links](cold-links.md) |
| Round trips of several seconds break links | [long-round-trips-broke-links](long-round-trips-broke-links.md) |
| A mirror's copy behind NAT does not exit, and a restart there is noticed late | [copies-behind-nat](copies-behind-nat.md) |
| A node that is killed during a bulk load spoils searches for words | [down-node-spoiled-words](down-node-spoiled-words.md) |
| One kind of `within` is refused at any deadline | [costly-geometry](costly-geometry.md) |
| A progressive JPEG with restart markers is refused | [progressive-with-restarts](progressive-with-restarts.md) |
| A merge can leave out the settled one of two namesakes | [namesake-answered-after-a-merge](namesake-answered-after-a-merge.md) |
| After a restore, failed hand-overs and merges can fill the sound shelves | [failed-hand-overs-filled-a-shelf](failed-hand-overs-filled-a-shelf.md) |
| A `steward init` that is killed can leave an empty key | [killed-steward-init](killed-steward-init.md) |
| After a fork, seven absent or removed members hold up the writes of those that return | [a-lift-waits-for-all-after-a-fork](a-lift-waits-for-all-after-a-fork.md) |
| After all have stopped in turn, the others depend more on the last | [notice-moved-all-to-the-last](notice-moved-all-to-the-last.md) |
| A merge can repeat a reset of witnesses | [merge-repeats-a-reset](merge-repeats-a-reset.md) |
| A reset stops a node that restarted while it was pairing | [reset-amid-pairing](reset-amid-pairing.md) |
| A merge can stop the healthy majority, or a leading mirror | [merge-reopens-too-many](merge-reopens-too-many.md) |
| After a reset, a node with a mirror takes no writes for 40 s if too few former witnesses answer | [reset-stops-mirrored-writes](reset-stops-mirrored-writes.md) |
| A refused write can stop a clone | [refused-write-stops-a-clone](refused-write-stops-a-clone.md) |
| A paired node can wait for `vouch`, or for one witness | [paired-seeds](paired-seeds.md) |
| `vouch` does not always release a paired node, and other rare waits | [seeds-of-the-deep-run](seeds-of-the-deep-run.md) |
| A paired node waits if all its witnesses are removed while its mirror is away | [only-witness-removed](only-witness-removed.md) |
| A node that gets no TCP keeps the lead for 6 s more | [no-relay-within-a-pair](no-relay-within-a-pair.md) |
| Deletes take up to 10 s beside a planner that has stopped | [slow-deletes-beside-stopped-planners](slow-deletes-beside-stopped-planners.md) |
| The first bulk over a thin line can fail | [bulk-between-thin-lines](bulk-between-thin-lines.md) |
| One slow witness can stop writes on a thin line that is not yet measured | [slow-witness-on-a-thin-line](slow-witness-on-a-thin-line.md) |
| One wrong clock can speak for all members that have no address | [one-clock-had-two-says](one-clock-had-two-says.md) |
| A node can take its mirror's own connection for a copy's | [own-connection-passed-for-a-copy](own-connection-passed-for-a-copy.md) |
| `backup --keep` can make no room | [keep-made-no-room](keep-made-no-room.md) |
| Some pages fail a read | [whole-pages-failed-a-read](whole-pages-failed-a-read.md) |
| Outages that stay | [outages-that-stay](outages-that-stay.md) |
| A heavy client gets a light one refused at another node | [light-client-in-an-empty-gate](light-client-in-an-empty-gate.md) |
| Among three, an archive stops if another member does while its mirror leads | [stand-in-kept-the-lead-among-three](stand-in-kept-the-lead-among-three.md) |
| A node that is late under its own TLS hangs up with no coverage | [hang-up-with-no-coverage](hang-up-with-no-coverage.md) |
| A silent archive with three witnesses replaced is not ruled out | [returned-witnesses-not-named](returned-witnesses-not-named.md) |
| A full node cannot answer without the mirror that leads | [a-full-node-took-the-lead-at-its-start](a-full-node-took-the-lead-at-its-start.md) |
| The only member on another machine is missing for 29 s after it stops | [one-other-machine-stopped-a-server](one-other-machine-stopped-a-server.md) |
| The way back to a backup can need a second `accept-loss` | [way-back-needs-a-second-accept-loss](way-back-needs-a-second-accept-loss.md) |
| A second `accept-loss` splits the pair once the mirror is filled | [second-accept-loss-split-the-pair](second-accept-loss-split-the-pair.md) |
| Waits that only an operator can end | [waits-that-only-an-operator-can-end](waits-that-only-an-operator-can-end.md) |
| A purge at a head that is cut off fails slowly, and points to its shelves | [purge-of-a-cut-off-head](purge-of-a-cut-off-head.md) |

## Matching and ranking

- [A page sorted by large whole numbers was complete and wrong](crew-dropped-last-digits.md)
- [The quick tokenizer left marks out of order after a letter with a nukta](marks-after-a-nukta-letter.md)
- [A star left its phrase, so a delete removed other records](star-left-its-phrase.md)
- [Some legal areas could never be searched](costly-geometry.md)
- [The bound on one archive's sway changed honest pages, and did not hold](weights-not-of-one-index.md)
- [A pause, a stopped member or `max_fanout` changed a complete page by relevance](weights-without-a-member.md)
- [One record with many apostrophes hung whoever matched a phrase against it](apostrophes-hung-a-phrase.md)
- [The buckets shown were not always the largest, and the answer did not say so](buckets-not-the-largest.md)
- [Case counted in Cherokee](cherokee-case.md)
- [A word in nearly all records gave them all one rank](common-word-ranked-nothing.md)
- [CQL2 escapes found the wrong record](cql2-escapes.md)
- [Deleted and replaced records counted in the weights of words](deleted-records-in-weights.md)
- [`--near` left out the inside of a place whose ring crosses itself](near-lost-the-inside.md)
- [`NOT IN` a list of mixed types matched where it was unknown](not-in-mixed-list.md)
- [An id that spells a number did not compare as one](numeric-ids.md)
- [`stem` missed some regular forms](stem-misses.md)
- [Whole numbers from 2^63 up were compared as doubles](unsigned-numbers.md)
- [`within` a small area timed out over many footprints](within-over-many-footprints.md)
- [Beside a write, a complete count lacked its largest bucket](count-lost-its-largest-bucket.md)
- [Keys of an order were dropped](keys-of-an-order-dropped.md)
- [A tag with a comma was cut in two, and a space spoiled a list](lists-cut-at-commas.md)
- [Signs of a search were dropped, and so reversed it](signs-of-a-search-dropped.md)
- [Distances to long edges and near the poles were too great](distances-to-edges.md)
- [Large whole numbers tied in orders, and long strings were no numbers](long-numbers.md)
- [One radical got searches by relevance refused during an upgrade](radicals-spoiled-relevance.md)
- [Radicals were taken for spaces](radicals-were-spaces.md)

## Planning and coverage

- [One distant member made sound archives go missing](distant-member.md)
- [A refusal listed archives as missing that the search left out](excluded-listed-as-missing.md)
- [A node whose clock was ahead refused narrow searches](fast-clock-doubted-its-roster.md)
- [A GET with an earlier `after` token gave 404 for an acknowledged record](get-with-after-404.md)
- [Tokens of over 1,024 runs of a node made it missing](many-after-tokens.md)
- [The planner's check of a page ignored the deadline](page-check-ignored-deadline.md)
- [A complete page dropped a record that always matched, and showed half of a bulk](page-in-pieces.md)
- [One member's slow pieces held back everybody else's](slow-pieces.md)

## Manifests and gossip

- [A read error during a fold killed the node](read-error-in-a-fold.md)
- [A node that stopped amid new words spoiled every search for words](down-node-spoiled-words.md)
- [A lying relay and a wrong clock made an old beat young](old-beat-made-young.md)
- [A node's own version dipped, and two writes shared a token](own-version-dipped.md)
- [False ages put off a neighbour's folds](false-ages-put-off-folds.md)
- [A MAC stood in for a manifest's signature](mac-stood-for-signature.md)
- [A node spoiled unrelated searches just after a long cut had healed](return-from-a-cut.md)
- [A record that was shelved right after its embargo was never found](shelved-before-its-lapse-was-covered.md)
- [Short notices slowed the repair of a lost version](short-notices-slowed-repair.md)
- [Versions fell when a node restarted, or reopened its folder](versions-fell-at-a-reopening.md)
- [An overtaken echo cost a start a retry](an-overtaken-echo-cost-a-retry.md)
- [A node that was killed at 400 records a second spoiled searches for words](killed-below-the-keyed-rate.md)
- [A member of 0.3.0 that started while a mirror led refused every search](old-member-lacked-a-manifest.md)
- [Members on one machine confirmed its fast clock for the shelves](one-machine-confirmed-its-own-clock.md)
- [Quick restarts took a lone node's version ahead of its clock](quick-restarts-ran-ahead-of-the-clock.md)
- [Nobody could get the last manifest of a removed mirror](removed-mirrors-manifest.md)
- [Stopped or wrong clocks kept old beats young](stopped-clocks-kept-beats-young.md)
- [A leading mirror that stopped after a load spoiled searches for words](stopped-mirror-spoiled-words.md)

## Faulty members

- [One member's huge filter page made sound planners late](huge-filter-page.md)
- [A wrong count of pages in one manifest got sound keepers blamed](keepers-blamed.md)
- [One planner that repeated its asks starved the others' long ones](long-asks-starved.md)
- [One ask ended every member that was asked](one-ask-crashed-members.md)
- [A padded reply held memory that other members' replies needed](padded-replies.md)
- [A layer of another shape passed for the one with its root](reshaped-layer.md)
- [A modified member could push without limit](unasked-pushes.md)

## Links

- [Among 1,000 members, answers were incomplete a minute after a start](cold-links.md)
- [A copy of a machine behind NAT took its original's links](copies-behind-nat.md)
- [Links broke once the round trip passed 1 s](long-round-trips-broke-links.md)
- [A slow name server kept every link down](slow-name-server.md)
- [After a restart of all, one machine never got its links back](storm-of-dials.md)
- [Writes resumed late after a cut that dropped packets](writes-resumed-late.md)
- [A long letter from a member of 0.3.0 could cause a panic](old-links-parity-groups.md)
- [A paired node crashed at each start beside a witness behind NAT](link-called-a-member-that-was-not-open.md)
- [On a thin line, a paired node's bulk was never acknowledged](bulk-on-a-thin-line.md)
- [A CSV had formulas within cells, and lost the spaces around names](csv-formulas-within-cells.md)
- [Two hosts of many members that were cut apart took minutes to use relays](cut-hosts-kept-their-links.md)
- [One large page took a thin archive out of a member's searches](late-reply-blocked-its-link.md)
- [A path that dropped long datagrams was used for them again and again](long-datagrams-lost.md)
- [After a pause or congestion, an archive dropped its replies for good](old-round-trip.md)
- [Members whose path was cut found no relay, or left a lost one slowly](relays-of-a-cut-pair.md)

## Witnesses and pledges

- [Two removals left a node that was not alone with no witness](node-left-with-no-witness.md)
- [A restart proposed dead members as witnesses](dead-members-proposed-as-witnesses.md)
- [Sets of witnesses shrank to two, and sets of three bore no liar](sets-shrank-too-far.md)
- [A vouched copy and a resumed original both wrote](vouched-copy-beside-a-resume.md)
- [A superseded node filled an emptied mirror](superseded-node-filled-a-mirror.md)
- [Notice moved every ward to the last members to stop](notice-moved-all-to-the-last.md)
- [After a fork, a lift waits for every member](a-lift-waits-for-all-after-a-fork.md)
- [Amid an upgrade, witnesses closed a running member for good](an-upgrade-closed-a-running-member.md)
- [After a reset of its witnesses, a node with a mirror takes no writes for 40 s](reset-stops-mirrored-writes.md)
- [What the quorums cannot bear](what-the-quorums-cannot-bear.md)
- [A write rested on a bare quorum although all witnesses were up](bare-quorum.md)
- [A change of witnesses stood still for 10 s after a cut had healed](handover-stalled-after-a-cut.md)
- [A pledge's header could leave before it was saved](header-left-unsaved.md)
- [After a joint restart of three, one that died early spoiled every search](joint-restart-of-three.md)
- [A write passed over a sound witness whose receipts had crossed](overtaken-receipt.md)
- [Members that restarted together forgot a down node's mirror](pledge-forgotten-with-the-views.md)
- [Removing a running member while another was off stopped all writes](removal-stopped-writes.md)
- [A reset drew the same dead witnesses](reset-drew-the-dead.md)
- [A reset of witnesses stops a node that restarted while it was pairing](reset-amid-pairing.md)
- [A restart soon after a reset left a node pledging anything for good](restart-amid-a-reset.md)
- [A node that stopped while it changed its pledge spoiled every search](stop-in-a-change-of-pledge.md)
- [Settings that named no pledge gave `area`](unnamed-pledge-was-area.md)
- [A witness that had to wait was asked without pause](waiting-witness-asked-without-pause.md)
- [After a removal, one witness with an old disk made a node drop its mirror's writes](all-who-remain-lost-a-write.md)
- [Under the setting `anything` a node lost writes unseen, and ran beside its clone](anything-lost-writes.md)
- [An archive whose backlog was over its room could neither delete nor drop its mirror](backlog-over-its-room.md)
- [A mended typo counted as two differences](correction-counted-twice.md)
- [Folds waited half an hour for a load that was given up](folds-waited-for-a-load-that-was-given-up.md)
- [A late planner hung up with no coverage](hang-up-with-no-coverage.md)
- [Planners blamed keepers for honest proofs](honest-proofs-rejected.md)
- [An edited row was doubled if its id was a respelled percentage or time](ids-respelled-as-percentages.md)
- [GDAL's layer of all archives rounded a long number](layer-of-all-rounded.md)
- [On one core, a heavy client got a light one refused](light-client-lay-unread.md)
- [Frequent listings kept a bulk at the mirror from being written](listings-starved-a-forwarded-bulk.md)
- [One member elsewhere got a whole server's searches refused](one-other-machine-stopped-a-server.md)
- [Another table passed for a renamed column](other-table-passed-for-a-rename.md)
- [A rare zone or datum in a column's name was passed over](rare-zones-in-names.md)
- [A city or a rare word for an end in a column's name was passed over](places-and-ends-in-names.md)
- [A column named `properties` kept the others out of searches](column-named-properties-displaced-others.md)
- [A `crs` beside `properties` was passed over](crs-beside-properties-was-passed-over.md)
- [A title with a comma was taken for the upper row of a header](title-was-taken-for-an-upper-row.md)
- [A datum or a longer label in an upper row was passed over](datum-in-an-upper-row-was-passed-over.md)
- [Labels above other columns than lon and lat, and a crs in text, were passed over](labels-above-other-columns-were-passed-over.md)
- [A side in a title was taken for a hemisphere, and `CRS` was passed over](side-in-a-title-was-a-hemisphere.md)
- [A list of two codes could be loaded only as a number](tags-were-asked-about-as-numbers.md)
- [A mirror did not take back the witnesses that it had replaced](returned-witnesses-not-named.md)
- [`vouch` did not let a paired one of two members answer](two-members-could-not-vouch.md)
- [Among three members, a node took no writes if a witness stopped as it paired](witness-stopped-during-a-pairing.md)

## Old disks, copies and clones

- [A node takes its mirror's own connection for a copy's](own-connection-passed-for-a-copy.md)
- [The original of a cloned machine went on answering](clone-and-original.md)
- [Three kinds of restored copy passed for the folder itself](copy-put-back-in-place.md)
- [The others ruled out a founder that had gone back to being alone](founder-once-alone.md)
- [A start waited needlessly for `vouch`](needless-vouch.md)
- [A write that was refused stops the process that took over](refused-write-stops-a-clone.md)
- [A snapshot passed after a reset of witnesses, or after new stewards had dropped steps](snapshot-across-a-stewards-step.md)
- [A node whose writes nobody witnessed missed a rollback, and ran beside its copy](unwitnessed-rollback.md)
- [A snapshot brought `accept-loss` back, and gave up later writes unasked](accept-loss-came-back.md)
- [A clone from amid a change of witnesses kept its lease](lease-amid-a-change.md)
- [Four ways past the wait for a clone's original](clone-outran-the-lease.md)
- [A process voted before it knew that it was the only one, and current](copies-voted.md)
- [A copy passed for witnessed after its node had left the pledge manifest](copy-after-a-change-of-pledge.md)
- [The old copy of a moved node ran on, and took its links and its mirror](copy-left-behind.md)
- [A snapshot from when a founder was alone passed once its witnesses were removed](lone-snapshot-outlived-its-witnesses.md)
- [A founder that had lost its stored roster ran alone](lost-roster-left-a-founder-alone.md)
- [A lack of evidence passed for proof](silence-passed-for-proof.md)
- [A wiped founder passed its check once its only witness was removed](wiped-founder-passed.md)
- [A copy of a node behind NAT advised `accept-loss`, and then took over](copy-behind-nat-took-over.md)
- [Old disks passed for current where nobody could check them](old-disks-that-nobody-could-check.md)
- [`/network` showed versions that had gone back with the disk](versions-went-back-with-the-disk.md)
- [Without witnesses, `accept-loss` gave up a mirror's unreported writes](accept-loss-passed-over-the-mirror.md)
- [The old copy of a moved node did not exit if it had a mirror](old-copy-of-a-paired-node-stayed.md)
- [An `accept-loss` that could not take effect kept a node from catching up](spent-accept-loss-blocked-the-refill.md)
- [A `vouch` that was not needed counted much later](needless-vouch-was-kept.md)

## Rosters, stewards and newcomers

- [A member on one side of a fork never learnt of the other](fork-stranded-a-member.md)
- [A merge can repeat a reset of witnesses](merge-repeats-a-reset.md)
- [After a merge, a node with no records answered for its namesake](namesake-answered-after-a-merge.md)
- [Witnesses that a takeover brought back ruled out a node wrongly](takeover-revives-witnesses.md)
- [A merge can stop the healthy majority, or a leading mirror](merge-reopens-too-many.md)
- [After a merge, `/changes` skipped a delete for good](merge-made-changes-skip-a-delete.md)
- [A dropped admission had sound cursors refused](a-drop-refused-sound-cursors.md)
- [A later mirror let a cursor pass a dropped admission](later-mirror-knew-no-drop.md)
- [A sound cursor got a 503 for ever](a-cursor-waited-for-ever.md)
- [A cursor that outlived one drop missed the next](a-cursor-missed-a-second-drop.md)
- [A later mirror skipped a delete for a planner of 0.4.0](later-mirror-skipped-a-delete.md)
- [A planner of 0.4.0 skipped a delete after a merge](old-planner-skipped-a-delete-after-a-merge.md)
- [A newcomer spoiled searches if its witnesses had once been refilled](amnesia-never-ended.md)
- [An archive that changed alliance counted as empty](archive-changed-alliance.md)
- [Steps that new stewards had dropped stranded nodes](dropped-steps-stranded-nodes.md)
- [Nothing wrote a lost `card.json` again](lost-card.md)
- [The roster's quorums let a newcomer be hidden](newcomer-hidden.md)
- [An archive's former node was still read](old-node-of-an-archive.md)
- [Removing a node through itself exited 1](removal-through-itself.md)
- [A second takeover left a mirrored node unable to start](second-takeover.md)
- [A step passed for settled because a dropped one had its number](settled-by-number.md)
- [A third member that had never started spoiled every search](third-member-never-started.md)
- [A machine proved an absence by a roster that nobody had confirmed to it](absence-by-an-unconfirmed-roster.md)
- [A steward was told of only one of the steps that were dropped](dropped-steps-unnamed.md)
- [`join` said that a removed key had joined](join-of-a-removed-key.md)
- [A leading mirror named no roster](mirror-named-no-roster.md)
- [Under a new charter, a lost folder passed for an empty archive](new-charter-passed-an-empty-folder.md)
- [Under a new charter, two more kinds of empty folder needed no `vouch`](new-charter-passed-a-latecomer.md)
- [A newcomer that did not start got searches refused, if two of its witnesses were down](newcomer-with-two-witnesses-down.md)
- [`steward remove` chose the hosted mirrors from an old roster](removal-read-an-old-roster.md)
- [A removal through the host's own node left its mirrors admitted](removal-through-the-host.md)
- [A `steward remove` that was killed and run again left hosted mirrors admitted](killed-removal-left-mirrors.md)
- [A member that the other side of a fork removed was never told](removed-across-a-fork.md)
- [A merge gave a witness's ID to a stranger, and an old disk then passed its check](merge-swapped-a-witness.md)
- [A merged roster counted as stored at once](merge-passed-for-stored.md)

## Mirrors and fail-over

- [A paired node's old copy took nothing from its mirror](old-copy-passed-over-its-mirror.md)
- [A node that had heard a tail while unpaired never led](tail-heard-while-unpaired.md)
- [A hosted mirror stopped learning its host's rosters](hosted-mirror-was-left-behind.md)
- [With a mirror, a failed write shows in one read and not in the next](failed-write-seen-and-gone.md)
- [A dropped mirror answered without a write that its node had shown](dropped-mirror-lacked-a-shown-write.md)
- [A half-dead machine kept its sound partner from serving](half-dead-machine.md)
- [A mirror that is cut from its node alone serves nothing of its archive](no-relay-within-a-pair.md)
- [A paired node whose only witness was removed needed nobody's word](only-witness-removed.md)
- [Rare seeds in which a paired archive fails](paired-seeds.md)
- [New seeds that failed in the first deep run](seeds-of-the-deep-run.md)
- [A failed write kept a sound mirror from answering](failed-write-silenced-the-mirror.md)
- [A record that a full mirror could not store held up every delete](full-mirror-holds-deletes.md)
- [A copy of a mirror was not fenced beside members of 1a33730](mirror-copy-among-old-members.md)
- [A slow page was cut off if its archive had a mirror and a record was corrected](mirror-cut-slow-pages.md)
- [A mirror with a damaged or former roster answered nothing, and said that it was ready](mirror-kept-a-bad-roster.md)
- [The old copy of a moved mirror ran on, and took its links](mirror-left-behind.md)
- [A mirror fell silent if its node stopped while it changed witnesses](mirror-silent-in-a-handover.md)
- [A mirror with an old folder showed its own archive at version 0](mirror-version-after-old-folder.md)
- [A mirror was ready, and nobody asked it](mirror-with-no-manifest.md)
- [With a mirror, reads went back with no fault at all](reads-went-back.md)
- [A slow mirror stopped a load](slow-mirror-filled-the-witnesses.md)
- [A long write to a mirror behind a slow link could never be acknowledged](slow-mirror-timed-out.md)
- [One bulk on a thin line cost a node the lead](long-entry-sent-thrice.md)
- [A copy that had to wait took the mirror all the same](waiting-copy-took-the-mirror.md)
- [An accepted loss waited at the mirror](a-loss-waited-at-the-mirror.md)
- [A mirror was silent after a loss on the shelves](a-mirror-was-silent-after-a-loss.md)
- [One cell with a comma multiplied another column by 1,000](a-stray-comma-multiplied-a-column.md)
- [`accept-loss` gave up what the mirror acknowledged after it](accept-loss-gave-up-later-writes-of-the-mirror.md)
- [A PostGIS area with an edge along a pole was turned inside out](an-edge-along-a-pole-was-lost.md)
- [An edited copy of a record lost its own visibility](an-edited-copy-lost-its-own-value.md)
- [Any column of PM added twelve hours](any-pm-added-twelve-hours.md)
- [A node whose refill was cut short stayed lost](copy-cut-short-left-a-node-lost.md)
- [Files with only one reading were refused](files-with-one-reading-were-refused.md)
- [A change of the lead stopped all large writes](forwarded-bulks-deadlocked.md)
- [A mirror sent a record after its delete](forwarded-reply-had-a-deleted-record.md)
- [A paired node took records that its mirror had no room for](full-paired-mirror.md)
- [With `changed_column`, a late commit to a joined table was missed](late-commit-in-a-join.md)
- [A mirror that led after a restart of all dropped the archive's licence](leading-mirror-dropped-the-licence.md)
- [One long delete stopped a paired archive for good](long-delete-stopped-a-pair.md)
- [The map mistook whose view it showed](map-mistook-its-reader.md)
- [Measurements were refused as wishes to hide, and three wishes were dropped](misnamed-wishes-were-misjudged.md)
- [Behind NAT, the only current folder exited and advised its own deletion](moved-folder-gave-way-to-an-old-copy.md)
- [A node that moved to a new charter with an emptied `data` needed no `vouch`](new-charter-with-emptied-data.md)
- [A new key or charter lost what the mirror had acknowledged](new-key-or-charter-lost-the-mirrors-writes.md)
- [Commands took one machine's folder for the archive](one-folder-taken-for-the-archive.md)
- [X and Y lost to any pair that ended in lon and lat](other-degrees-beat-x-and-y.md)
- [A paired node gave advice that could not work](paired-node-advised-in-vain.md)
- [After a divergence, a node copied its mirror's data without end](refilled-from-the-same-copy.md)
- [Refused records kept new ones from the shore](refused-records-held-up-new-ones.md)
- [A followed table saved copies of itself with no bound](saved-copies-filled-the-disk.md)
- [A start never met a mirror that only dials out](start-did-not-wait-for-a-mirror-that-dials-out.md)
- [An upgrade revived a removal that the alliance had given up](upgrade-revived-a-removal.md)
- [`vouch` at a paired node brought a deleted record back](vouch-revived-the-mirrors-delete.md)
- [A bulk waited a minute at a machine that had lost the lead](bulk-waited-for-a-lost-lead.md)
- [A bulk at the mirror always got a 503 on a slow line](forwarded-bulk-silenced-the-leader.md)
- [A hosted mirror missed its host's move, and its own replacement](hosted-mirror-missed-changes.md)
- [Admitting the next mirror stopped writes](next-mirror-stopped-writes.md)
- [Admitting the next mirror stopped writes if the old one had just gone silent](silent-mirror-counted-as-linked.md)
- [A steward with an old roster admitted the mirror of a removed host](old-roster-admitted-a-removed-hosts-mirror.md)
- [`steward remove` did not say that the guests take no writes](removal-did-not-warn-of-stopped-writes.md)
- [`mirror host` and `mirror use` killed a command that held the folder](hang-up-ended-a-command.md)
- [A mirror kept the side of a fork that its node had given up](mirror-kept-a-given-up-side.md)
- [A mirror that led could not replace a witness](mirror-replaced-no-witness.md)
- [A mirror that started alone waited 1.5 s to fetch a pending entry](mirror-that-started-alone-waited.md)
- [A mirror took records after its node had said that the archive was sealed](mirror-took-records-after-a-seal.md)
- [A node reported the loss of a write that it had](register-closed-twice.md)
- [A mirror crashed on a witness's reply while it reopened its store](closed-register-heard-a-witness.md)
- [A replaced mirror passed for in step while it lacked writes](replaced-mirror-passed-for-in-step.md)
- [An emptied mirror undid the way back to a backup](mirror-undid-the-way-back.md)

## Refilling a node from its mirror

- [`accept-loss` took effect on data that came from the mirror afterwards](accept-loss-outlived-a-refill.md)
- [A founder that was refilled from its mirror took itself to be alone](founder-refilled-alone.md)
- [A new charter hid the writes that a mirror had taken alone](new-charter-behind-the-mirror.md)
- [A new mirror had diverged as soon as it was filled](new-mirror-diverged.md)
- [A node forgot that its mirror had shown it to be behind](note-of-being-behind-was-ignored.md)
- [An old disk with a failed write outranked the mirror](old-disk-outranked-its-mirror.md)
- [A node was refilled under the charter that it had left](refilled-under-old-charter.md)
- [A refill behind NAT was slow to find a relay](refill-drew-dead-relays.md)
- [Without a mark, a lost last commit passed for a crash](repair-without-a-mark.md)
- [An unfinished copy from a mirror was carried out over newer records](stale-swap.md)
- [`vouch` during a refill had no effect, and said nothing](vouch-during-a-refill.md)
- [`vouch` did not help a node that had replaced its mirror and lost its witnesses](vouch-with-a-replaced-mirror.md)
- [A new mirror took the lead in its predecessor's register, and locked its node out](new-mirror-led-the-old-register.md)

## The store, damage and full disks

- [Bytes that waited on a disk had no checksum](scratch-files-had-no-checksum.md)
- [A mended segment lost its records' places in the log](mend-lost-places-in-the-log.md)
- [A few bad pages cost a whole segment](segment-lost-whole.md)
- [One bad page in the log or the catalogue cost acknowledged records](bad-page-in-log-or-catalogue.md)
- [Five bad pages that held no record cost a whole segment](both-copies-of-the-checksums.md)
- [One bad page beside the records cost thousands of them](damage-beside-the-records.md)
- [A listing of a damaged page was a 500](damage-gave-500.md)
- [A damaged state file was reported as an older copy](damaged-state-file-unnamed.md)
- [A failed write came back over a later acknowledged one](failed-write-came-back.md)
- [A full node never freed the room of deleted records](full-disk-freed-no-room.md)
- [Two messages about repairs said too much](misleading-messages-of-repairs.md)
- [A node did not start on a disk without inodes](no-start-without-inodes.md)
- [Commands called a sound folder damaged after shelves had merged](placement-after-a-merge.md)
- [Two promises about the disk that the manual contradicted](promises-about-the-disk.md)
- [A replay made a buffer that could never be flushed](replay-overfilled-the-buffer.md)
- [Records and addenda used up the room that was kept for deletes](reserve-used-up.md)
- [A record of 0.2.0 stopped the upgraded node](stored-bbox-stopped-upgrade.md)
- [A page that the disk could not read was not taken for damage](unreadable-pages.md)
- [`vouch` failed on a full disk](vouch-on-a-full-disk.md)
- [Zeroed pages passed for sound](zeroed-pages-passed-for-sound.md)
- [A full node took the lead at its start, and could not use it](a-full-node-took-the-lead-at-its-start.md)
- [One bad page in `mark` or `data/witness` stopped a node](bad-page-in-small-files.md)
- [A sync that hung left writes and `/network` without a reply](hung-sync-gave-no-reply.md)
- [Another member's writes ended the searches and deletes of a full or failing node](others-writes-stopped-a-full-node.md)
- [Read errors that had passed still counted as damage](passing-read-errors-lasted.md)
- [A paired node with a full or failed disk kept the lead, or its lease](unfit-node-kept-the-lead.md)
- [A full node took 841 deletes, where 1,500 are promised](zeros-took-the-reserve.md)

## Backups, restores and purges

- [`purge` kept the name of a hidden source](purge-kept-a-sources-name.md)
- [`purge` left the copies of a sync, and ids in the log](purge-left-copies-outside-the-folder.md)
- [`purge` does not reach backups](purge-does-not-reach-backups.md)
- [A backup in a new folder passed for the current node](a-restored-folder-passed-for-current.md)
- [The files that were saved once did not bring a node back](a-backup-lacked-the-settings.md)
- [`accept-loss` gave up later writes if a clock was wrong](accept-loss-went-by-the-clock.md)
- [A restored boat skipped the rest of its voyage](a-restored-boat-skipped-its-voyage.md)
- [A backup across a restart let a lost write's token pass](backup-across-a-restart.md)
- [A backup during a refill saved the old data](backup-during-a-refill.md)
- [A node that lacked its mirror's writes was backed up, and called purged](backup-of-a-lagging-node.md)
- [`backup` and `export --dir` passed old or empty data](backup-of-unchecked-data.md)
- [A backup to an address went to a local folder](backup-to-an-address.md)
- [`purge` and `restore` took the operator's folders for their own](folders-taken-for-leftovers.md)
- [A killed `accept-loss` gave records up in silence](killed-accept-loss.md)
- [A killed `restore` left a copy of the records, or no data](killed-restore.md)
- [`purge` left files that nothing named](purge-left-files.md)
- [`purge` left the hashes of deleted words in `data`](purge-left-hashed-words.md)
- [A purged record's property names stayed in plain text](purge-left-property-names.md)
- [`purge` passed old data, and could not reach a removed node](purge-of-old-or-stopped-node.md)
- [A purge waited for an absent mirror, and blamed the disk](purge-waited-unexplained.md)
- [A purge or a restore ran on the data of a running node](repair-under-a-running-node.md)
- [`restore` could not fill a `data` that was on another disk](restore-onto-another-disk.md)
- [After a restore, a node's only folder took itself for the one left behind](restore-taken-for-left-behind.md)
- [A backup trusted the names of files](a-backup-trusted-the-names-of-files.md)
- [A mirror repeated a loss after a restore](a-mirror-repeated-a-loss-after-a-restore.md)
- [A purge left the copies that a followed source had saved](a-purge-left-saved-copies.md)
- [A purge left the ids of records that the shore refused](purge-leaves-refused-ids.md)
- [A request to lose or purge outlived a restore](a-request-to-lose-or-purge-outlived-a-restore.md)
- [A restore beside a mirror brought nothing back](a-restore-beside-a-mirror-brought-nothing-back.md)
- [A restore waited for good for a silent bucket](a-restore-waited-for-a-silent-bucket.md)
- [A stale backup pushed out a later one](a-stale-backup-pushed-out-a-later-one.md)
- [Backups were ordered by numbers of different histories](backups-were-ordered-across-histories.md)
- [Spares were missing after a restore, and after a power cut](spares-were-missing-or-unsynced.md)
- [Two backups both succeeded in one place](two-backups-succeeded-in-one-place.md)
- [A dropped connection counted as a damaged backup](cut-download-counted-as-damage.md)
- [A mirror's log gave up restored records again](mirror-repeated-a-loss.md)
- [Archives of one name removed and restored each other's backups](namesakes-shared-their-backups.md)
- [`purge` waited without limit](purge-waited-for-ever.md)
- [A purge at a sound pair waited for a write](purge-waited-for-a-write.md)
- [A restarted purge erased a delete that was not forwarded](restarted-purge-erased-a-delete.md)
- [`/changes` missed a purged delete from a place at sequence 0](purge-unseen-from-an-empty-place.md)
- [A lower `--keep` could not free a full backup disk](full-vault-stayed-full.md)
- [One bad listing made `--keep` remove the files of all backups](one-bad-listing-destroyed-backups.md)
- [`--keep` made no room in a full bucket, or after a failed backup](keep-made-no-room.md)
- [A delete that a bucket carries out late breaks a backup](late-delete-breaks-a-backup.md)
- [A restore that lacked one inode left a node that could not start](restore-lacked-one-inode.md)
- [A restore that just fitted left a node that could not start](restore-left-no-reserve.md)
- [An old snapshot still pushed out later backups](snapshot-of-another-past.md)
- [A backup of a replaced machine pushed out the good one](backup-of-a-replaced-machine.md)
- [A key that could not be read stopped every backup](papers-stopped-a-backup.md)
- [A rebuilt node brought back revoked tokens and a removed mirror](a-rebuilt-node-undid-revocations.md)
- [Witnesses undid the way back to a backup](witnesses-undid-a-restore.md)

## Followed sources, forwards and `/changes`

- [A boat lifted the setting that the shore gave its source](a-boat-lifted-the-shores-setting.md)
- [`watch` never told of a record that went after a failed batch](watch-kept-a-record-of-a-failed-batch.md)
- [`watch` dropped the end of its command's output](watch-dropped-a-commands-output.md)
- [A command outlived `watch`, and undid a later delete](command-outlived-its-watch.md)
- [`watch` took an empty command, and did not wait for a node's places](watch-at-its-start.md)
- [An empty first page passed for a whole one](empty-first-page.md)
- [A cached page hid a live row from both reads](cached-page-hid-a-row.md)
- [A redirect dropped a bare or repeated parameter unnoticed](redirect-dropped-a-bare-parameter.md)
- [A page that called itself incomplete was forgotten](incomplete-page-in-the-middle.md)
- [Pages that only other headers showed went unnoticed](pages-that-only-headers-show.md)
- [A second read that was cut confirmed a delete](cut-second-read-confirmed-a-delete.md)
- [Some whole pages failed a read](whole-pages-failed-a-read.md)
- [A redirect gave an address's key to another server](referer-had-the-key.md)
- [A source's command outlived a node that was killed](command-outlived-its-node.md)
- [Ended embargoes make a cursor too long for a URL](embargoes-lengthen-a-cursor.md)
- [A boat forgot its deletes and its refused records](boat-forgot-deletes-and-refusals.md)
- [With `changed_column`, edits were missed or misread](changed-rows-missed-or-misread.md)
- [A cursor of `/changes` served a reader who saw less](cursor-served-another-reader.md)
- [Followers of `/changes` missed a member's removal](followers-missed-a-removal.md)
- [`forward` missed a loss on shore](forward-missed-a-loss-on-shore.md)
- [A forward took over records that were not its own, or counted them as sent](forward-took-the-shores-records.md)
- [A source could hang unseen, fill the disk, or end the node](hung-source-looked-healthy.md)
- [A cursor for now was taken for the start, and hid deletes](now-was-taken-for-the-start.md)
- [`forward --from now` and `watch` began when the link came](now-was-when-the-link-came.md)
- [A table that was reloaded in PostgreSQL was read as empty](reloaded-table-read-as-empty.md)
- [An upgraded mirror gave a 410 though nothing was lost](upgraded-mirror-gave-a-410.md)
- [A read from the web passed for a whole snapshot](web-reads-passed-for-whole.md)
- [A cursor missed one loss of data in 65,000](cursors-hash-was-short.md)
- [A last page of `/changes` left an old record in a copy](overtaken-window-was-ruled-out.md)
- [A page whose cursor read like prose deleted the other pages](cursors-that-read-like-prose.md)
- [A first page, or a collection that had failed, passed for whole](parts-and-failures-passed-for-whole.md)
- [A boat forgot a refused record if the link dropped as it offered that again](cut-offer-forgot-a-refused-record.md)
- [A mended row was still counted as bad](mended-row-stayed-bad.md)
- [A boat's delete waited for another boat's record](namesake-boats-delete.md)
- [A setting on shore dropped an interrupted batch](setting-overtook-a-batch.md)
- [Hiding a record on shore dropped a boat's edit](hiding-overtook-a-batch.md)
- [A boat's copy brought back a record that the shore had deleted](boats-copy-revived-a-record.md)
- [A boat's source lost its setting when the shore emptied it](shore-emptied-a-boats-source.md)
- [`forward --from now` went back to a place that it had passed](from-now-took-a-passed-place.md)

## Shelves

- [One of two shelves could not be replaced at its address](a-dead-shelf-could-not-be-replaced.md)
- [A full shelf could not start](a-full-shelf-could-not-start.md)
- [A head with the wrong disk destroyed shelved segments](a-head-with-the-wrong-disk-destroyed-segments.md)
- [A page over shelves lacked some of the head's bodies](a-page-over-shelves-lacked-bodies.md)
- [A purge left ids and names in the table of the shelves](a-purge-left-the-table-of-shelves.md)
- [One read-only shelf stopped all moves](a-read-only-shelf-stopped-all-moves.md)
- [A shelf that restarted as it retired kept its files](a-retired-shelf-kept-its-files.md)
- [A salvage revived shelved records](a-salvage-revived-shelved-records.md)
- [A shelf stayed retiring, and nothing said why](a-shelf-stayed-retiring-without-a-reason.md)
- [A shelf that got slow by degrees had searches refused](a-slow-shelf-had-searches-refused.md)
- [A hedge cancelled the call of the sound shelf](hedge-cancelled-the-sound-shelf.md)
- [A shelf with a slow disk spent all the hedges of a quiet archive](slow-disk-spent-the-hedges.md)
- [Shares made a page need a shelf that could not reach it](shares-needed-a-stopped-shelf.md)
- [One shelf that could not write stopped a restore](one-full-shelf-stopped-a-restore.md)
- [Readers were not told of lost shelves](readers-were-not-told-of-lost-shelves.md)
- [Shelves gave up records that could be read](shelves-gave-up-readable-records.md)
- [Shelves refused a restored node as deposed](shelves-refused-a-restored-node.md)
- [A head that ran from an old copy destroyed the right folder's segments](copied-head-dropped-segments.md)
- [No alert noticed lost shelves](no-alert-for-lost-shelves.md)
- [For a day after a restore, a shelf could not finish retiring](retiring-waited-a-day.md)
- [Long names on shelves stayed out of GDAL after an upgrade](shelved-outline-stayed-old.md)
- [A schema called itself complete by a census of 0.4.0](schema-was-whole-by-an-old-census.md)
- [A head whose wrong data named no shelf destroyed the shelves' files](wrong-data-with-no-shelves-got-no-day.md)
- [A draft that a shelf could not remove outlasted a purge](draft-outlasted-a-purge.md)
- [A shelf that could not store its orders counted as down, or forgot them](shelf-could-not-store-its-orders.md)
- [A draft that became a segment during a purge outlasted it](late-segment-outlasted-a-purge.md)
- [Byproducts outlived a segment that vanished from a running shelf](byproducts-outlived-a-lost-segment.md)
- [Failed hand-overs piled up on the sound shelf](failed-hand-overs-filled-a-shelf.md)
- [A shelf on a read-only disk did not start](read-only-shelf-did-not-start.md)
- [A purge that failed on the former data had already destroyed its files](failed-purge-spoiled-the-former-data.md)
- [A cut between shelves put both copies on one machine](cut-put-both-copies-on-one-machine.md)

## Hidden records

- [A file that was moved, merged or saved anew lost its guard](moved-file-lost-its-guard.md)
- [A source's setting went with its last record](setting-went-with-the-last-record.md)
- [A boat with a new key got past the shore's guard](new-key-dropped-the-shores-guard.md)
- [A hidden photograph had a public twin](hidden-photograph-had-a-public-twin.md)
- [A deleted hidden record with no source held back no row](record-with-no-source-held-back-no-row.md)
- [A delete went on without the notes that guard its rows](delete-outran-its-notes.md)
- [The command of 0.5.0 hid most of a first import](old-command-hid-most-of-an-import.md)
- [`publish` showed a record that was hidden on purpose under 0.5.0](publish-showed-what-was-hidden-under-050.md)
- [0.5.0 dropped the hidden ids that a purge had kept](old-release-dropped-the-ids-of-a-purge.md)
- [The takedown of a followed record was undone at the next read](takedown-of-a-followed-row-was-undone.md)
- [A photograph in the bin of Windows was published again](recycled-photograph-was-published.md)
- [A folder named `Recycler` passed for a bin](folder-named-recycler-passed-for-a-bin.md)
- [A row that said `own` hid nothing if it, or its file, could not be read](unreadable-row-hid-nothing.md)
- [A hidden photograph was published under another path](hidden-photograph-under-another-path.md)
- [The log named a purged record](log-named-a-purged-record.md)
- [One machine's clock had two says, and ended an embargo](one-clock-had-two-says.md)
- [A boat's embargo ended a shore's hiding](returning-row-under-an-embargo.md)
- [An undo overwrote a hiding and a delete](undo-overwrote-a-hiding.md)
- [An old note hid a row that had been published](old-note-hid-a-published-row.md)
- [Hidden rows became public across the upgrade from 0.5.0](hidden-rows-across-the-upgrade.md)
- [A hidden record was public after its row had been missing](returning-row-was-public.md)
- [An undo published a row with no id that its sync had hidden](undo-published-an-edited-row.md)
- [An undo hid the neighbours of a hidden row](undo-hid-neighbours.md)
- [An undo that was cut short lost a source's setting](cut-undo-lost-a-setting.md)
- [A boat's own delete passed for the shore's](boats-delete-passed-for-the-shores.md)
- [A row that hid itself left its record public, if all rows had moved](moving-row-stayed-public.md)
- [A record that was deleted and then hidden stayed in extents](a-deleted-and-hidden-record-stayed-in-extents.md)
- [A hidden record stayed in extents and lists of properties](a-hidden-record-stayed-in-extents.md)
- [Extents tell of a record that was just hidden](outline-tells-of-a-record-just-hidden.md)
- [A hidden record stayed in extents while its paired node was down](mirror-kept-a-hidden-record-in-extents.md)
- [Among three, a mirror kept a lead that it took for a hiding](stand-in-kept-the-lead-among-three.md)
- [A simulated node did not take back a clock that was ahead](simulated-start-skipped-a-task.md)
- [One hidden record made imports need the shelves](a-hidden-record-tied-imports-to-shelves.md)
- [A stored record with a misnamed visibility could not be hidden](a-misnamed-record-could-not-be-hidden.md)
- [A misnamed or misplaced visibility was dropped](a-misnamed-visibility-was-dropped.md)
- [A wish to hide was lost in a formula's error, or in a shapefile](wishes-mangled-by-other-programs.md)
- [The upper row of a header was dropped as a title](upper-row-of-a-header-was-dropped.md)
- [A mirror that had yet to connect held up every hiding](a-new-mirror-held-up-hidings.md)
- [A PUT that named no source published a record of a hidden one](a-put-left-its-hidden-source.md)
- [An import that was refused for its dates hid nothing](a-refused-file-hid-nothing.md)
- [A hidden row with no id was published by an edit](an-edited-hidden-row-was-published.md)
- [`/changes` named hidden records to a new reader](changes-named-hidden-records.md)
- [Commands ignored an empty or wrong token, and printed one](commands-ignored-a-token.md)
- [A dropped mirror kept its rights](dropped-mirror-kept-its-rights.md)
- [Hiding a source missed the records of its bad rows](hiding-a-source-missed-stored-records.md)
- [An import's exit code hid what it had not done](import-exit-codes-hid-failures.md)
- [A mirror took revoked tokens](mirror-took-revoked-tokens.md)
- [A mirror of 0.3.0 served hidden records](old-mirror-served-hidden-records.md)
- [One field held a record's own visibility and its source's](one-field-held-two-visibilities.md)
- [A sync with other ids published a hidden row](other-ids-published-a-hidden-row.md)
- [A removed member searched through the mirror that it hosted](removed-host-kept-searching.md)
- [A charter's hosted mirror lost its host when it got an address](charters-mirror-lost-its-host.md)
- [Shelves got the text of hidden records](shelves-got-hidden-text.md)
- [A slow clock hid a delete from followers](slow-clock-hid-a-delete.md)
- [A mirror's wait for news of its tokens passed the deadline](token-wait-passed-the-deadline.md)
- [One wrong clock ended an embargo, or brought one back](wrong-clock-moved-embargoes.md)
- [Beside previews of 0.3.0, a node stopped answering when an embargo ended](embargo-beside-previews.md)
- [A lone node's doubted clock ended new embargoes](a-doubted-clock-ended-new-embargoes.md)
- [A node with a fast clock hid a record without waiting for searches](a-fast-clock-hid-without-waiting.md)
- [A lone node's slow clock brought an embargo back](a-lone-slow-clock-hid-records.md)
- [Members that shared a wrong clock ended another's embargo](a-shared-clock-ended-embargoes.md)
- [A fast clock ended an embargo up to 0.4 s early](embargo-ended-within-the-slack.md)
- [A proxy that adds no header opened a private node](bare-proxy-opened-a-private-node.md)
- [A boat's deletes lifted what the shore had hidden](boat-lifted-the-shores-hiding.md)
- [The entry that closed a lost register met the token of a lost write](closing-entry-met-a-lost-token.md)
- [A large export hid its own public records](export-restored-its-setting-midway.md)
- [Rows that were imported under a fast clock lacked their source's embargo](fast-clock-dropped-an-embargo.md)
- [`forward --from now` was tied to a token](from-now-was-tied-to-a-token.md)
- [The write of a hidden record crashed a mirror whose store was closed](hiding-crashed-a-closed-mirror.md)
- [A returning record's embargo became a hiding on shore](embargo-became-a-shores-hiding.md)
- [One hidden record went on hiding a boat's new rows](hiding-spread-along-a-log.md)
- [A hiding stayed behind when a row or its source got another name](hiding-stayed-with-the-old-name.md)
- [Only 1,000 hidden records stayed so through a boat's correction](hidings-past-a-thousand.md)
- [A new mirror was ready before it had its node's tokens](mirror-ready-without-tokens.md)
- [A mirror waited without end for tokens that it had](mirror-waited-for-tokens-that-it-had.md)
- [An import at a machine of 0.4.0 dropped a record's own hiding](old-leader-dropped-a-hiding.md)
- [Another table's rows hid the records of their ids](other-tables-rows-hid-records.md)
- [Segments that never had a hidden record told of its properties](pieces-told-of-a-hidden-record.md)
- [Shelves kept an embargo ended for good](shelves-kept-an-embargo-ended.md)
- [A reader with a token could get the public view](signed-in-reader-got-the-public-view.md)
- [A page token skipped records at a node of 0.4.0](tokens-among-tied-numbers.md)
- [The undo of a sync left a record public](undo-left-a-record-public.md)
- [A row that was not loaded did not hide its record](unloaded-row-hid-nothing.md)
- [A typing error in the settings left the mirror without tokens](unreadable-settings-withheld-tokens.md)
- [Visitors read a node's metrics and the members' addresses](visitors-read-metrics-and-addresses.md)
- [An embargo of `2031` became a day of 1905](embargo-year-became-1905.md)
- [A write token that had become a reader's still wrote at a mirror](demoted-token-wrote-at-a-mirror.md)
- [A node that was rebuilt with new tokens left the old ones valid at its mirror](rebuilt-node-kept-old-tokens-alive.md)
- [A rebuilt node that led for under 3 s left the old tokens valid](brief-run-kept-old-tokens-alive.md)

## The order of writes

- [An earlier write undid a later, acknowledged one](earlier-write-undoes-later.md)
- [A client that pipelined writes was refused after 15 s](long-pipeline-refused.md)
- [A write was refused as overtaken, though it was sent after the other's reply](next-request-dated-by-the-last.md)
- [A write that waited for its mirror's room undid later ones](retry-undid-later-writes.md)
- [Over HTTPS a write that was given up undid a later one](write-dated-by-its-tls-record.md)
- [Writes to one record waited for their 503 in turn](writes-queued-for-503.md)
- [A failed write undid a later one that had changed nothing](no-op-writes-were-not-ordered.md)
- [A mirror refused a lone client's writes](mirror-refused-writes-in-turn.md)
- [A write could add a record behind a listing](write-passed-a-listing.md)

## Deletes and the replies that they wait for

- [The kernel sent a record again after its delete was acknowledged](record-sent-again-after-delete.md)
- [A record that waited in the machine's own queue left after its delete was acknowledged](record-waits-in-the-uplink.md)
- [Deletes at healthy nodes take over 5 s while planners are killed or paused](slow-deletes-beside-stopped-planners.md)
- [`delete` removed a record that had been written again with the same content](delete-after-equal-rewrite.md)
- [A delete missed the other machine's rewrite](delete-missed-the-other-machines-rewrite.md)
- [A delete waited for ever for a mirror's later searches](delete-waited-for-later-searches.md)
- [A forwarded listing outlived a delete](forwarded-listing-outlived-a-delete.md)
- [A listing seemed to bring a record just after its delete (no bug)](listing-just-after-a-delete.md)
- [A read that was pipelined behind a delete was refused](pipelined-behind-a-delete.md)
- [A record was sent after its delete was acknowledged](record-sent-after-delete.md)
- [A slowly read record was fetched whole again every 0.8 s](slow-readers-refetched-records.md)
- [A paused planner's kernel trickled out a deleted record](a-paused-planner-trickled-a-deleted-record.md)
- [Five records seemed to arrive after their deletes](records-seemed-to-follow-their-deletes.md)

## Overload and lateness

- [Any slow step made a reply late](nobody-owned-the-deadline.md)
- [A long count was cut off](long-count-was-cut-off.md)
- [A short stall of a large alliance refuses broad searches](a-burst-is-priced.md)
- [Replies are late in an overload, and at a starved start](late-in-an-overload.md)
- [A refused search was late while the log's disk stalled](a-refusal-waited-for-its-log-line.md)
- [A 429 came after the deadline](a-429-came-late.md)
- [A search that needed no archive was late in a backlog](late-for-a-date.md)
- [An overloaded node refused more once work gave way](gave-way-too-soon.md)
- [A listing that waited held up large writes](list-holds-loads.md)
- [A search waited behind a write that had been answered](search-behind-a-hold.md)
- [An idle node refused searches whose bodies came slowly](slow-body-as-overload.md)
- [A write's 503 took over 5 s](slow-refusals-of-writes.md)
- [A client that did not read its reply held up all large writes](stalled-reader-held-large-writes.md)
- [A pause of a stopping node cut off requests that were getting on](pause-cut-off-a-stopping-nodes-requests.md)
- [Giving way delayed writes](writes-give-way.md)
- [A lost packet counted as an overload](lost-packet-as-overload.md)
- [An overload of a few slow machines outlasted its cause](overload-outlasted-its-cause.md)

## Memory

- [A bulk of words or names that never repeat took far more memory than it was charged](distinct-words-memory.md)
- [Writes, listings and patches took more than their budget](writes-passed-their-budget.md)
- [The cache of pages kept its memory when writes needed it](cache-kept-its-memory.md)
- [A bulk of plain lines took 40 times its size](bulk-of-lines-memory.md)
- [One search of 6 KB took gigabytes at the member that was asked](repeated-word-memory.md)
- [A start could need more memory than the process that had been killed](replay-took-more-memory.md)
- [Small requests took gigabytes](small-requests-took-gigabytes.md)
- [A write passed a small limit on memory](write-passes-the-memory-limit.md)
- [A witness held 64 MiB for each absent machine, whatever its memory](backlogs-had-no-budget.md)
- [Shipping to a mirror looped without end](shipping-looped.md)

## The HTTP API and its clients

- [A failed look-up passed for a local program, and each look-up walked every socket](failed-look-up-passed-for-local.md)
- [An order by a text, conditions at `/collections`, and lists through GDAL were passed over](answers-passed-over-the-question.md)
- [A mirror with no tokens yet refused a search with no coverage](no-coverage-before-the-tokens.md)
- [A mirror's `/metrics` failed while it was opening](metrics-of-an-opening-mirror.md)
- [GDAL got too few rows, or none](gdal-got-too-few-rows.md)
- [Under some `base_url`s a record was 404 at its own link](base-url-404.md)
- [A blank list in a POST hid every match](blank-list.md)
- [A blank list made a listing select its whole source](blank-widened-a-listing.md)
- [A request that said `dry_run` wrote and deleted](dropped-write-parameters.md)
- [An early 401 was lost if the client had said `Connection: close`](early-error-lost.md)
- [`fields` could not name a property with a dot](fields-with-dots.md)
- [GDAL lost every id if the newest looked like a date](gdal-blanked-ids.md)
- [GDAL 3.6 never read the schema](gdal-ignored-the-schema.md)
- [GDAL still sent `IS NULL`, and got too few rows](gdal-sent-is-null.md)
- [The body of a GET was ignored](get-body-ignored.md)
- [A write from a client that had closed its sending half was stored, and got a 503](half-closed-write.md)
- [A node hung up on clients as it started or reopened](hangs-up-at-a-start.md)
- [A `next` link outgrew the limit on a request's head](next-link-too-long.md)
- [A page stalled for 14 s when a window update was lost](page-stalls-on-a-lost-window-update.md)
- [A panic in a request could end the node, or leave it running in doubt](panic-in-a-request.md)
- [A PATCH got round the check of its times, or kept an old box](patch-slips.md)
- [SIGTERM cut off requests in progress](stop-cut-requests.md)
- [Two slashes in an id led to another record](id-cleaned-into-another.md)
- [GDAL dropped a single number in a column of lists](gdal-dropped-a-number-among-lists.md)
- [GDAL lost columns, digits and times](gdal-lost-values.md)
- [Idle connections shut other clients out](idle-clients-shut-others-out.md)
- [A transfer that kept moving was cut off after five minutes](slow-transfers-were-cut-off.md)

## Reading files

- [A progressive JPEG with restart markers is called damaged](progressive-with-restarts.md)
- [Other inputs got past the fixes to imports and commands](other-inputs-of-the-same-kinds.md)
- [`"truncated": false` cancelled a cursor](flag-cancelled-a-cursor.md)
- [Stand-in dates were guessed, and NaN was a word](stand-in-dates.md)
- [A workbook's hemisphere was dropped with its number format](hemisphere-in-a-format.md)
- [LibreOffice's early dates were a day late](libreoffice-early-dates.md)
- [A lost bracket cost the rest of a file, or made a record of a part](lost-bracket.md)
- [Minutes south counted as seconds too, and metres as degrees](minutes-counted-twice.md)
- [Times and places were read by the first 1,000 rows](read-by-the-first-rows.md)
- [A record above the header was passed over if it had a word among numbers](record-above-the-header.md)
- [Respelled tables were misread or refused](respelled-tables.md)
- [An import passed over rows in silence](rows-passed-over.md)
- [Times of day were read as years](start-and-end-as-years.md)
- [A time of day was dropped or misread](time-of-day-lost.md)
- [Some cells of workbooks were misread](workbook-cells-misread.md)
- [Wrong places were stored in silence](wrong-places-stored.md)
- [Wrong times were stored in silence](wrong-times-stored.md)
- [A damaged workbook loaded](a-damaged-workbook-loaded.md)
- [A PostGIS box with no width was refused](a-flat-postgis-box-was-refused.md)
- [A minus in a workbook's format was dropped](a-formats-minus-was-dropped.md)
- [A mention of a zone above the header moved the times](a-mention-of-a-zone-moved-times.md)
- [Columns that bear on time and place were passed over](columns-of-time-and-place-passed-over.md)
- [Local times with two meanings were guessed](local-times-with-two-meanings.md)
- [PostGIS shapes lost their area](postgis-shapes-lost-their-area.md)
- [Numbers with separators or exponents were misread](separators-and-exponents.md)
- [What a server said of its values was lost](what-a-server-said-was-lost.md)
- [Open ends, counted hours and a spaced `all` were misread](open-ends-and-counted-hours.md)
- [Exports, saved pages and whole files did not load as they were](own-files-did-not-load-again.md)
- [GDAL's lists became odd tags](gdal-lists-became-odd-tags.md)
- [A time column of which half was unreadable was passed over](half-read-time-column.md)

## Ids of rows, and `--sync`

- [A file that was rewritten during its import gave exit code 0](file-rewritten-during-its-import.md)
- [A sync deleted the records of photographs that were in their folder](folder-changed-under-a-sync.md)
- [One read of a query or a reply passed for a snapshot](one-read-passed-for-a-snapshot.md)
- [A sync removed the only copy of what it had replaced](sync-threw-its-copy-away.md)
- [A sync replaced an edit that was in no saved copy](sync-replaced-an-unsaved-edit.md)
- [A column named `assets` was left out of comparisons](names-ignored-at-every-depth.md)
- [The undo of a sync did not give back what was there](undo-was-not-exact.md)
- [Beside 0.5.0, a thumbnail's address took the place of its picture](address-took-a-pictures-place.md)
- [`--sync` deleted records that it should have kept](sync-trusted-guesses.md)
- [Rows with different ids were taken for twins](twins-by-respelled-ids.md)
- [A table that was saved again doubled its records](resaved-numbers-doubled.md)
- [Rows without ids were stored twice](rows-stored-twice.md)
- [Ids that two collections share went by the order of the rows](shared-ids-went-by-order.md)
- [A sync deleted records that the map's partial file lacked](sync-of-a-partial-map-save.md)
- [`accept-loss` gave up a later import or delete that changed nothing](accept-loss-gave-up-an-unchanged-import.md)
- [Another table overwrote a source, and a column of nulls passed for one](another-table-overwrote-a-source.md)
- [A row whose id changed was stored twice, or lost its record](changed-ids-doubled-rows.md)
- [A cut page in the middle of a table deleted records](cut-page-passed-for-whole.md)
- [A wrong file with fewer columns overwrote a source](narrower-table-overwrote-a-source.md)
- [Appended parts were wrongly passed, and wrongly refused](notes-of-parts-knew-no-rows.md)
- [A sync deleted the rows that another machine had just imported](older-sync-deleted-newer-rows.md)
- [A followed source loaded a read from before a fail-over](followed-source-loaded-a-stale-read.md)
- [A sync that was overtaken lifted the newer one's setting](older-sync-lifted-a-setting.md)
- [Parts that came during every read starved a followed source](parts-starved-a-followed-source.md)
- [An overtaken sync added deleted rows after a restart, or beside the 0.4.0 command](sync-adds-rows-after-a-restart.md)
- [A job whose syncs always overlap adds no new rows](overlapping-syncs-add-no-rows.md)
- [`forward` blamed another alliance for every refused cursor](forward-blamed-another-alliance.md)
- [A sync that was overtaken added rows that the newer one had deleted](older-sync-added-deleted-rows.md)
- [Two syncs that overlapped stopped each other](two-syncs-stopped-each-other.md)
- [A followed row returned as public after a new write token](followed-row-returns-as-public.md)
- [A sync that was overtaken undid the newer one's corrections](older-sync-undid-corrections.md)
- [Parts and files displaced each other's rows](parts-displaced-each-other.md)
- [A redirect that dropped a key deleted the records that needed it](redirect-dropped-a-key.md)
- [A reload behind a foreign table deleted records](reload-behind-a-foreign-table.md)
- [A sheet that a spreadsheet had cut passed for whole](full-sheet-passed-for-whole.md)
- [A sync followed a file that had lost its last one or two rows](sync-followed-a-lost-last-row.md)
- [A file's later versions were loaded as its pages](versions-taken-for-pages.md)
- [The guards of imports refused ordinary tables](guards-refused-ordinary-logs.md)
- [Half a row of a growing log was stored](half-a-row-was-appended.md)
- [The advice for a renamed column published or doubled records](renamed-column-had-no-safe-way.md)
- [After a fail-over, an older sync undid a newer import](sync-spanned-a-fail-over.md)
- [The undo of `--sync --replace` kept the records of other sources](undo-kept-others-records.md)
- [An undo with `--sync` deleted the untouched records](undo-with-sync-deleted-the-rest.md)

## Exports

- [An export that GDAL had copied did not load](export-copied-by-gdal.md)
- [With one archive paused, a save took minutes](export-crawled-past-a-paused-archive.md)
- [An export that was killed left its draft for good](killed-export-left-its-draft.md)
- [A CSV export made the text `true` a boolean](csv-made-text-a-boolean.md)
- [An export did not import as it was](export-imported-altered.md)
- [An export replaced the file behind standard output](export-replaced-standard-output.md)
- [An exported table gained a span, and lost numbers](exported-table-gained-a-span.md)
- [A record of nearly 4 MiB could be exported and not imported again](largest-record-not-reimported.md)
- [Parquet exports dropped heights](parquet-dropped-heights.md)
- [Parquet exports read records otherwise than the node](parquet-stricter-than-the-node.md)
- [A complete export lacked edited records, and had others twice](export-missed-edited-records.md)
- [An export missed a record whose date had just been corrected](export-missed-a-date-just-corrected.md)
- [The map's save missed a record whose date had just been corrected](save-missed-a-date-just-corrected.md)
- [An export that was resumed at another member had parts of two archives' own records](export-resumed-at-another-member.md)
- [A resume that was refused left its pages in the export](refused-resume-kept-its-pages.md)
- [An export outlasted a restore, with lost records in it](export-outlasted-a-restore.md)
- [An export that was killed in a container never ran again](killed-export-blocked-its-container.md)
- [An export of a mirror's folder had no licence](mirrors-export-lacked-the-licence.md)
- [A point that was moved in an export kept its `bbox`](moved-point-kept-its-bbox.md)

## Commands and settings

- [`delete` and `publish` took other records than the same search shows](delete-took-other-records.md)
- [An `init` that was cut short could not be run again](init-could-not-be-repeated.md)
- [Two inits at once spoiled their folder](two-inits-spoiled-a-folder.md)
- [`node init` took the folder of a mirror or a shelf](node-init-took-a-mirrors-folder.md)
- [Slips of `export` and the command line](command-line-slips.md)
- [Behind a redirect, commands dropped their conditions](commands-followed-redirects.md)
- [`delete --all --exclude-archive all` selected everything](delete-excluding-all.md)
- [A demo chose ports that a stopping node still held](demo-took-a-peer-port.md)
- [SIGHUP took certificates that clients refuse](reload-took-unfit-certificates.md)
- [A reload took a chain without its issuer, and a link to no tokens](reload-took-unfit-files.md)
- [`serve` as root left files that the service could not open](serve-as-root.md)
- [`status` hid why a node was not ready, and called a silent mirror answering](status-said-too-little.md)
- [`--token-file` failed on a file that the node accepts](token-file-with-a-comment.md)
- [Files of tokens were misread](token-files-misread.md)
- [The last reader token of an open port could not be revoked](last-reader-token-stayed.md)
- [Wrong values of flags exited with 1](wrong-values-exited-1.md)
- [Commands with two addresses stayed with a node that was cut off](commands-stayed-with-a-cut-off-node.md)
- [Of a flag that was given twice, only the last counted](repeated-flag-dropped.md)
- [Commands that root ran spoilt another user's folder](root-spoilt-other-users-folders.md)
- [SIGHUP ended a node whose new settings were unfit](sighup-ended-a-node.md)
- [A change of mirror closed the client port](change-of-mirror-closed-the-port.md)
- [`status --json` printed a row's control characters](status-json-printed-controls.md)
- [`--area` ignored its file's `crs`](area-ignored-its-crs.md)
- [A `steward init` that is killed can leave an empty key](killed-steward-init.md)
- [A search that was not UTF-8 lost its letters](search-in-another-encoding.md)

## The map

- [Sign out did not sign out](sign-out-kept-the-token.md)
- [The map drew an abandoned search](map-abandoned-search.md)
- [Partial tiles and timelines said nothing when they were empty](map-empty-partial-tiles.md)
- [The map filled a polygon's overlap if it crossed the antimeridian](map-filled-an-overlap.md)
- [The map joined places whose names differ only in vowel signs](map-joined-places.md)
- [The map lost a track's tile](map-lost-a-tracks-tile.md)
- [A polygon's notch on the antimeridian matched records](map-notch-on-antimeridian.md)
- [Odd properties and ids spoiled a record's display](map-odd-properties.md)
- [The map straightened quotes inside a filter's strings](map-quotes-in-filters.md)
- [The map page changed large numbers](map-rounded-numbers.md)
- [A save lost an archive of large records, or ended in silence](map-save-of-large-records.md)
- [The map saved the search before](map-saved-the-search-before.md)
- [The map let formulas through, warned of no property, and cut a long timeline](map-small-slips.md)
- [Asking again left the timeline partial](map-stale-timeline-after-retry.md)
- [Listing a tile dropped the search's area](map-tile-dropped-area.md)
- [Matches with no position went unmentioned once zoomed in](map-undrawn-matches.md)
- [Matches with no position went unmentioned while their archive was down](unplaced-at-a-missing-archive.md)
- [A bad Until marked Since, and a mistyped property passed unremarked](map-wrong-field-marked.md)
- [The map showed a save's status under another search, or none](status-under-another-search.md)
- [The map's save missed the writes between its pages](map-saved-pages-of-many-moments.md)
- [The map's save failed when an archive with no match was purged](map-save-failed-on-any-purge.md)
- [The map's save missed the writes of a member of 0.3.0](map-save-was-silent-about-an-old-member.md)
- [A tile's search found its neighbour's records](tile-found-its-neighbours-edge.md)

## The simulation's judge

- [The simulation's judge excused more than the manual](judge-excused-too-much.md)
- [The simulation's operator outlived a loss of power](purge-command-outlived-its-machine.md)
- [The simulation takes a refill that lost power for done](model-assumed-a-refill.md)
- [The simulation's judge blamed four sound seeds](judge-blamed-four-sound-seeds.md)
- [The simulation's judge blamed six sound seeds of the deep run](judge-blamed-six-deep-seeds.md)
- [The judge excused every 429](judge-excused-every-429.md)
- [The judge of linearizability left out whole records](judge-left-out-whole-records.md)
- [The judge of linearizability gave up on calls that had waited for a paused node](judge-gave-up-on-calls-that-waited.md)
- [Sound seeds of the simulation ran out of events](sound-seeds-ran-out-of-events.md)
- [Newcomers polled every member for 20 s after a loss of power](newcomers-polled-everybody.md)
- [Three faults that the tests of links let through](weakened-tests-of-links.md)
- [Three fault tests failed in one run of CI, beside its other steps](late-beside-other-steps.md)
- [A test of records in flight failed if its core stood still](test-of-flights-raced-the-queue-limit.md)
- [The tests of the guides judged reads with the default deadline](guides-read-with-the-default-deadline.md)
- [A test took a connection for idle as soon as it had its reply](test-took-an-answered-connection-for-idle.md)
- [The API's tests failed if a page was not ready within the default deadline](api-tests-needed-a-page-in-time.md)
- [The tests of real links failed if one member started a second after another](tests-of-links-started-members-in-turn.md)
- [The test of a mirror's copy needed a ping within half a second of its time](test-of-a-mirrors-copy-needed-a-ping-in-time.md)
- [The checks of clients and of the map failed if a disk or core stood still](script-checks-needed-a-quick-machine.md)
- [A test of allocations counted those of earlier tests' timers](test-counted-other-tests-timers.md)
- [Two scripts of known issues raced their own set-up](known-issue-scripts-raced-their-set-up.md)
- [Tests of the program asked for more speed than it promises](tests-read-a-write-in-doubt.md)
- [A trial listener lived on in a new process](trial-listener-in-a-new-process.md)
- [The timed steps of CI compiled while others were being timed](timed-steps-compiled-beside-each-other.md)
- [A boat with a full disk forgot deletes that it had not forwarded](full-boat-forgot-deletes.md)
- [A purge that found no room added a log at each start](purge-added-a-log-at-each-start.md)
- [PostgreSQL, buckets, GeoParquet and systemd did not do what was assumed](outside-assumptions.md)
- [A copied link to a private node's map gave "No answer"](copied-link-at-a-private-node.md)
- [A queued write that got a 410 came back](given-up-write-returned.md)
- [The fate of a write was 410 where the node could not tell, and 503 where it could](fate-was-410-for-a-kept-write.md)
- [A debt ended unpaid in four ways](debts-ended-unpaid.md)
- [A slow listing outlasted both leases](slow-listing-outlasted-both-leases.md)
- [A node that owed a home lease applied no delete of a followed source](owing-node-stopped-a-sources-deletes.md)
- [Counts and suggestions gave a record's text after its delete](counts-and-suggestions-outlasted-a-delete.md)
- [After read errors at a start, followers were not told of a delete](unread-audience-hid-a-delete.md)
- [A hiding that was sent again waited for no debt](resent-hiding-waited-for-nothing.md)
- [`publish --new-rows` failed at a node that was cut off, and took effect](publish-new-rows-was-not-queued.md)
- [Members that started together on a busy machine never got linked](joint-start-jammed.md)
- [An untuned `cluster up` waited for minutes after all nodes were ready](untuned-cluster-up-waited.md)
- [Slow counts were cut off by new records](slow-counts-were-cut-off-by-new-records.md)
- [A newcomer made a debt endless](newcomer-made-a-debt-endless.md)
