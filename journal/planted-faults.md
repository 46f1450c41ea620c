# Planted faults, and a second look at changed fault tests

**Status: current.**

**The problem.** A day of refactors changed about 60 stories, the simulation's write and start, and the depth of CI. Each author said that the tests were as strict as before.
The way to know is to break the product and see a test fail, but nothing ran the scripts that do so. Of their 133 faults, 12 no longer applied, 2 no longer compiled, and 5 applied and were caught by nothing.

## One list, one runner

| Option | Outcome |
| --- | --- |
| Five scripts, one fault at a time, each through all of a package's tests and 48 seeds | What we had. It stops at the first fault that has rotted |
| A list for each subject, and one runner. Each fault names its tests, and as many run as there are cores | Chosen |
| One program with every fault behind a switch, so that it compiles once | Not built. Compiling is about 10 CPU s a fault, but a text cannot be switched without parsing Go, nor can a constant |

- **Seeds do not count.** Any change gives them other histories, so one that catches a fault today pins nothing.
- **The tests run first with no fault.** Otherwise a broken test would catch everything.
- **`--check` takes under a second**, and is in `.ci/run`. It finds a text that has moved, or a test that is gone. It does not compile, so only the full run finds a replacement that no longer does.
- **Each fault gets a copy of the build cache made of hard links**, which goes when it is done.

What went wrong on the way:

- `-failfast` does not stop subtests that are parallel, so each fault of a manifest ran all 32 seeds. The runner now reads `go test -json`, and ends the tests at the first failure.
- Six faults seemed to be missed, since the tests of `cmd` build the program themselves and never saw `-overlay`. It goes in `GOFLAGS`.
- Two made a `serve` that should fail run for ever. They have a test in `witness` now.

## What nothing caught

To find a story we played a grid of timings against both builds, and took the middle of the range in which they differ.

| Fault | Why it was missed | Now |
| --- | --- | --- |
| No witnesses during a change of kind | The story cuts at 160 ms, and the window is now 210 to 300 ms | A block at 250 ms |
| Stale witnesses during a change of kind | Under `manifest` the story no longer reaches that code | A block under `anything` |
| A witness that has just started | The owner has told it by the time that it is ready, even without the fix | A block that stops the owner after 600 ms |
| A witness that cannot reply | None of 150 timings tells the builds apart | A test in `witness` |
| An addendum behind slow gossip | Nor does any of 51 | A test in `gossip` |
| Witnesses hear of a pledge that the mirror lacks | **Its story was deleted with areas**, though a node that has yet to leave a pledge of 0.3.0 needs the rule | `mirror-lacks-a-pending-pledge` |
| A manifest shows a pledge that the mirror lacks | Its test pauses the node, and the mirror still gets what was on its way | The same |
| The witnesses' failure is ignored | **No story fenced a node while a write waited.** With the fault that write is acknowledged | `witnessed-write-outlives-its-claim` |
| A batch is tried again after it had its place in the queue | No test of `core` had a store that turns one away | A test in `core` |
| A later record gives an earlier one more time (two faults) | No test had two records on their way | A test in `delivery` |
| Any note covers any step; a header settles a missed change of stewards | No story had a second step | A block each in `snapshot-across-*` |
| A remote client's search is not cut to 8 s | Its test needs both halves of that fix gone | A test in `permit` |
| The watch looks at no socket | Its test counted calls of a stand-in | A test in `arrival` |
| A witness takes a shorter log | No test gave a witness an earlier append of the same epoch | A test in `register` |
| The witnesses' failure is ignored, once more | A node that is fenced now ends the write in an earlier case. No story has the other failure, a manifest that cannot be signed | A test in `core` |
| A write that gives up succeeds | The replacement no longer compiled | Mended, and a test in `core` |
| Two stretches share a rank | Its tests catch it only in the runs in which a cut falls on the rank of a record | A test in `exporter` |
| A start does not load the versions | In its test the version is withheld until the member is back, and is then a higher one | A test in `node` |
| A purged store takes shared tiers | The fault did not name the test that catches it | It does |
| A merge hands the census on | It was planted in the store's choice of `Mend` for an exposing segment. `censusServes` covers that: a segment with a hidden record has lost a doc, so no merge takes its census. In two trials the segments were the same bytes either way | Planted in `censusServes` |

One fault was dropped: a delete's review that trusts another process of the mirror. We woke an old process in place of the one that had answered, and it held the delete for 10.1 s, as after any start. We found no run in which the rule matters.

## The limit on events

A seed fails once it has made 150,000 events, and is 75,000 ahead of 30 a second for each machine, and proportionally more above 32 nodes. Every run must also end quiet.
[The earlier limit](bugs/sound-seeds-ran-out-of-events.md) was 150,000 events in all. It grew from 16 nodes for a while, which nothing needed: the highest share of it in 974 runs was 84%, and 88% at 0.3.0.

## The two seeds that were expected to fail

Both used `area`, and now play other histories. 700003587 had three snapshots at once, which `TestKnownIssues` keeps.
In 800008770 a node and the only witness that stored its wider area both lost their data folders. We expected the same under `manifest`, and did not get it:
in about 1,400 variants, with newcomers, cuts and losses of power, no planner ruled the node out before it had accepted the loss and answered again.
`TestANodeAndItsOnlyStoringWitnessLoseTheirData` keeps that.

## The other changed tests

| Change | Verdict |
| --- | --- |
| 500 seeds of each kind in `.ci/run`; the rest, the plants of 1,000, the races and the seeds that once failed in `.ci/deep/run` | Looser at each run, and no kind of check is gone. No planted fault needs the deep run |
| `.ci/upgrade` | Stricter by a real release, but the load ended 20 s after the last restart, which is less than a beat lasts. Now 50 s |
| Stories that gained `vouch` or `accept-loss`, or stop where they killed; the order in `wayout_test`; the operator's excuse for a missed reset | Looser on waiting, which is the cure's price. Stricter on loss. The old order has its own block in `snapshot-across-new-stewards` |
| Stories and seeds without `area` | As strict, but for the deleted story above |
| Three in four clients of the seeds are remote | As strict: the old checks stay, and a story still catches a delete that waits for no search |
| A bulk's memory under a target of 300 MiB, in place of a hard limit of 400 | As strict. The old limit gave that target, and also capped the heap |
| The recorder dates a reply by the last data, if its sender has hung up | As strict. The kernel's figure is rounded so that it is never early, and late data still moves it |
| Both judges, the recorder as a remote client, the real write and start in the simulation | Stricter |

## The table

All 208 are caught. The run took 10 minutes on 4 busy cores, and 28 CPU minutes, where running each fault's tests to their end took about 75. The 62 faults of `manifest.py` each fail `TestNoMatchIsEliminated`. The others:

| Fault | First test to fail |
| --- | --- |
| deletes: A connection is not reset when its records are due | TestAWaitEndsNoSoonerThanItsRecordsAreDueAndLeavesNothingToSend |
| deletes: The kernel resends for a paused process without limit | TestTheKernelsLimitsHoldOnlyWhileRecordsAreUnacknowledged |
| deletes: A later flight lengthens the kernel's limit | TestALaterRecordGivesAnEarlierOneNoMoreTime |
| deletes: Joined flights are due with the later | TestALaterRecordGivesAnEarlierOneNoMoreTime |
| deletes: Bytes count as delivered once the kernel has them | TestNoMoreIsSentWhileEarlierRecordsAreSlowToArrive |
| deletes: A follow ends without waiting for the client | TestAFollowEndsOnceItsOwnRecordsAreDelivered |
| deletes: A delete does not wait for a listing's client | TestADeleteWaitsUntilAClientOnAnotherMachineHasItsRecord/PATCH_/collections/a0000/items/r2 |
| deletes: A remote client's search does not linger | TestNoByteOfAReplyIsSentAgainAfterTheDeleteOfItsRecord/a_get |
| deletes: A search is released when its hold expires | TestNoByteOfAReplyIsSentAgainAfterTheDeleteOfItsRecord/a_trickle |
| deletes: A remote client's search outlasts an owner's restart | TestTheLongestSearchOfARemoteClientLeavesItsReplyTimeToArrive |
| deletes: A delete does not wait for lingering records | TestRecordsLingerUntilTheirOwnPlannerReleasesThem |
| deletes: A crowded owner lets a record go | TestRecordsThatFindNoRoomToLingerAreHeldForAllOfThatTime |
| deletes: An ask releases the one at its mark too | TestAnAskReleasesOnlyTheEarlierOnesOfItsOwnProcess |
| deletes: A cancel releases every ask of its planner | TestRecordsLingerUntilTheirOwnPlannerReleasesThem |
| deletes: Another process of the planner may release | TestAnAskReleasesOnlyTheEarlierOnesOfItsOwnProcess |
| deletes: The mark passes a search that is not released | TestNoAskIsReleasedBeforeItsClientHasThePage |
| deletes: The mark passes all but the last search | TestNoAskIsReleasedBeforeItsClientHasThePage |
| deletes: Every reply passes for one with no hits | TestAnOwnerThatDoesNotRecallIsToldUnlessItIsSeenToHoldNothing |
| deletes: A recall releases whatever it names | TestNoAskIsReleasedBeforeItsClientHasThePage |
| deletes: A planner answers another process's recall | TestNoAskIsReleasedBeforeItsClientHasThePage |
| deletes: A search is released when it ends | TestNoAskIsReleasedBeforeItsClientHasThePage |
| evidence: A folder that missed a reset passes | TestStories/snapshot-across-a-reset |
| evidence: Members can always stand in for the note | TestStories/snapshot-across-new-stewards |
| evidence: Not all members need to tell | TestStories/snapshot-across-new-stewards |
| evidence: Any stop counts as clean | TestStories/snapshot-across-new-stewards |
| evidence: Dropped steps part no nodes | TestStories/snapshot-across-new-stewards |
| evidence: An unchecked process leaves the note | TestStories/snapshot-across-a-reset |
| evidence: A reset is not noted | TestStories/restart-before-a-reset-is-settled |
| evidence: Any note covers any step | TestStories/snapshot-across-a-reset |
| evidence: A header settles a missed change of stewards | TestStories/snapshot-across-new-stewards |
| evidence: accept-loss covers processes that started after it | TestStories/disk-snapshot-holds-accept-loss |
| evidence: A card that says unused counts as empty | TestOnlyANewcomerThatIsBoundToTheAllianceCountsAsEmpty |
| evidence: A bound node starts in another alliance | TestABindingRefusesAnotherAllianceAndAnotherNodesData |
| evidence: A bound node takes in data | TestABindingRefusesAnotherAllianceAndAnotherNodesData |
| fencing: No wait after a take-over | TestANewcomerTakesNoWriteWhileTheOriginalOfACloneMayAnswer |
| fencing: A node answers after its lease | TestANewcomerTakesNoWriteWhileTheOriginalOfACloneMayAnswer |
| fencing: The clone of a witness confirms beside its original | TestTheCloneOfAWitnessConfirmsNothingNewWhileItsOriginalVouches |
| fencing: No claim shows an earlier process's lease | TestACloneThatIsWipedAtOnceStillWaitsOutItsOriginalsLease |
| fencing: A forgotten process hides no lease | TestACloneThatIsWipedAtOnceStillWaitsOutItsOriginalsLease |
| fencing: A restart ends the wait after a take-over | TestStories/witnessed-clone-and-original |
| fencing: No wait after a drop | TestStories/mirror-dropped |
| fencing: A mirror answers after its lease | TestStories/mirror-dropped |
| fencing: A claim replaces one that it has not seen | TestOfTwoCopiesThatLookTogetherOnlyOnePasses |
| found: A late answer (12) | TestSeedsThatOnceFailed/found-late-answer |
| found: Wiped, and set to anything (263, 1295, 1598) | TestSeedsThatOnceFailed/found-wiped-and-set-to-anything |
| found: Absent on an unchecked disk (1295) | TestADiskThatFallsIntoDoubtDuringADeleteCallsNoRecordAbsent |
| found: A wiped founder (1200, 2897) | TestSeedsThatOnceFailed/found-wiped-founder |
| found: A loss during a reset (1457) | TestSeedsThatOnceFailed/found-loss-during-reset |
| found: Left alone, and joined (6353, 222465) | TestSeedsThatOnceFailed/found-left-alone-and-joined |
| found: A stop amid a change of witnesses (29893, 31939) | TestANodeThatStopsWhileItChangesWitnessesIsJudged/3 |
| found: A witness that has just started (29893, 31939) | TestSeedsThatOnceFailed/found-witness-just-started |
| found: The same stop under the pledge anything (8067104) | TestANodeThatStopsWhileItChangesWitnessesIsJudged/5 |
| found: Stray messages (292327) | TestSeedsThatOnceFailed/found-stray-messages |
| found: Two histories of one incarnation (333840) | TestTwoHistoriesOfOneIncarnationKeepApart |
| found: Released by recovering members (339608) | TestSeedsThatOnceFailed/found-released-by-recovering-members |
| found: A refusal after a failed batch (348743) | TestWhatARefusalSaysSurvivesARestart |
| found: An incarnation used twice (352288) | TestSeedsThatOnceFailed/found-incarnation-used-twice |
| found: A removed member confirms (371927, 372026, 377332) | TestSeedsThatOnceFailed/found-removed-member-confirms |
| found: Removed witnesses vouch (371927, 372026, 377332) | TestSeedsThatOnceFailed/found-removed-witnesses-vouch |
| found: An unheard reset (371927, 372026, 377332) | TestSeedsThatOnceFailed/found-reset-unheard |
| found: Unseen, and back to alone (374272, 385680) | TestStories/unseen-back-to-alone |
| found: An addendum behind slow gossip (1060471) | TestAnAddendumIsPulledSoonHoweverSlowItsParentHasBeen |
| found: A delete on an emptied disk (1155367) | TestSeedsThatOnceFailed/found-delete-on-an-emptied-disk |
| found: A lineage that ignores where an era starts (9104917) | TestLineage |
| found: A token used twice (9104917) | TestSeedsThatOnceFailed/found-token-used-twice |
| found: No witnesses during a change of kind (309457688) | TestSeedsThatOnceFailed/found-write-during-change-of-kind |
| found: Stale witnesses during a change of kind (600039284) | TestSeedsThatOnceFailed/found-write-during-change-of-kind |
| found: A witness that cannot reply (600040131) | TestAWitnessOnAnOldFolderGetsAWholeManifestThoughItsReceiptsAreLost |
| found: A reset while a write waits (771300273) | TestSeedsThatOnceFailed/found-reset-while-a-stored-write-waits |
| found: A failed group's numbers (422646265) | TestEveryNumberOfAFailedGroupIsSpent |
| found: A search from before the mirror opened | TestADeleteWaitsForSearchesFromBeforeTheMirrorOpenedItsStore |
| found: Witnesses removed during recovery | TestSeedsThatOnceFailed/found-witnesses-removed-during-recovery |
| mirror: A forgotten pledge named no mirror | TestStories/mirror-dropped |
| mirror: A planner asks a mirror that nobody vouches for | TestStories/mirror-left-with-reset-witnesses |
| mirror: A delete waits only for the node's searches | TestStories/mirror-delete-races-answer |
| mirror: A mirror answers without a check | TestStories/mirror-both-restart |
| mirror: The check ignores how far the node has written | TestStories/mirror-two-processes |
| mirror: Witnesses may follow the mirror at any distance | TestStories/mirror-old-folder |
| mirror: A write does not wait for the mirror | TestStories/mirror-old-beside-an-old-witness |
| mirror: A manifest shows a pledge that the mirror lacks | TestStories/mirror-lacks-a-pending-pledge |
| mirror: Witnesses hear of a pledge that the mirror lacks | TestStories/mirror-lacks-a-pending-pledge |
| mirror: Receipts list no leases | TestStories/mirror-two-processes |
| mirror: A delete waits only for the lease | TestStories/mirror-two-processes |
| mirror: A witness forgets its leases at a start | TestStories/mirror-two-processes |
| mirror: A new process needs no new pledge | TestStories/mirror-two-processes-unwitnessed |
| mirror: A lease is renewed under an old pledge | TestStories/mirror-dropped |
| order: An overtaken write runs | TestTheOrderForgetsOnlyWhatNoRequestNeedsAndRefusesWhatIsOlder |
| order: A write goes second however long the node looked away | TestAWriteThatMayBeTheOlderDoesNotGoSecond |
| order: A write goes second after its client has left | TestAWriteThatMayBeTheOlderDoesNotGoSecond |
| order: What is forgotten overtook nothing | TestTheOrderForgetsOnlyWhatNoRequestNeedsAndRefusesWhatIsOlder |
| order: A sweep takes a socket with bytes for empty | TestAnUploadThatBeganDuringAPauseDoesNotUndoAWriteThatCameBeforeItsEnd |
| order: Bytes are dated by their last packet | TestAnUploadThatBeganDuringAPauseDoesNotUndoAWriteThatCameBeforeItsEnd |
| order: No sweep comes before a write | TestWritesSentAfterEachOthersRepliesAreNeverRefused |
| order: Contention is not reported | TestOnlyWritesOfOneRecordByTwoConnectionsAtOnceContend |
| order: The watch looks at no socket | TestAfterContentionAnIdleConnectionIsSeenEmptyWithoutAnyWrite |
| planner: Ties: a bound equal to the floor is outranked | TestPagesUnderRealBoundsEqualOneIndex |
| planner: A short page has a floor | TestOutrankedPagesEqualOneIndex |
| planner: The floor is the first record's | TestASearchThatTakesAPartialAnswerAsksFewerUnderAPrice |
| planner: A count outranks | TestOutrankedPagesEqualOneIndex |
| planner: A reply cut by a floor that fell is kept | TestTheFloorFallsWithTheArchiveThatSetIt/it_is_busy |
| planner: Whoever failed is outranked by a full page | TestOutrankedPagesEqualOneIndex |
| planner: Whoever max_fanout left out is outranked by a full page | TestASearchThatTakesAPartialAnswerAsksFewerUnderAPrice |
| planner: No next link for those never asked | TestOutrankedPagesEqualOneIndex |
| planner: A silent member keeps its bound | TestOnlyAManifestThatCountsCanOutrankItsOwner |
| planner: A write in `after` does not lift a bound | TestOnlyAManifestThatCountsCanOutrankItsOwner |
| reads: No reply waits for the mirror | TestAReplyWaitsUntilItsWritesMayBeShown |
| reads: The node does not tell its answerer what the mirror has | TestReadsBesideWritesNeverGoBack |
| reads: A cached reply does not wait | TestAReplyWaitsUntilItsWritesMayBeShown |
| reads: A receipt releases the replies of later writes too | TestAReplyWaitsUntilItsWritesMayBeShown |
| reads: A reply is sent at its deadline | TestAParkedReplyIsRefusedAtItsDeadlineOrWithoutRoom |
| reads: A receipt confirms one write too many | TestReadsBesideWritesNeverGoBack |
| reads: Versions are not saved | TestAVersionIsShownOnlyOnceItIsSaved |
| reads: A version is shown though its save failed | TestAVersionIsShownOnlyOnceItIsSaved |
| reads: A start does not load the versions | TestAVersionIsShownNoLowerByTheNextProcess |
| witness: No write waits for its witnesses | TestWritesThatWaitTogetherShareOneAddendum |
| witness: A write rides on a round that began before it | TestConcurrentWritesAreWitnessedBeforeTheyAreDone |
| witness: One witness is a write quorum | TestAQuorumCountsOnlyRecentReplies |
| witness: A reply counts for ever | TestAQuorumCountsOnlyRecentReplies |
| witness: A witness confirms before it syncs | TestWritesThatWaitTogetherShareOneAddendum |
| witness: A witness confirms an outdated process | TestAWitnessConfirmsNoAddendumOfAnOutdatedProcess |
| witness: A listing outlives a higher addendum | TestWordOfADroppedAdmissionEndsAListingAndOutlastsARestart |
| witness: A witness that starts does not abstain | TestTheLogStaysShortAndItsLossIsNoticed |
| witness: A merge needs one other | TestStories/race-04-wiped-witness |
| witness: A merge does not wait | TestWordOfADroppedAdmissionEndsAListingAndOutlastsARestart |
| witness: A planner takes any listing | TestAPlannerNeedsTheHighestEditionThatIsListed |
| witness: A planner takes one witness too few | TestStories/race-04-wiped-witness |
| witness: A copy trusts its mark alone | TestOfTwoCopiesThatLookTogetherOnlyOnePasses |
| witness: A copy trusts its witnesses alone | TestStories/takeover-renamed |
| witness: A clean stop is not noted | TestStories/unproven-copied-folder |
| witness: A commit does not wait for the old witnesses to hold the manifest | TestOldWitnessesVouchUntilTheyHoldTheNextPledge |
| witness: A witness vouches for a pledge that was handed over | TestOldWitnessesVouchUntilTheyHoldTheNextPledge |
| write: Admitting: the pledge is not asked | TestStories/witnessed-three-members |
| write: Admitting: the mirror is not asked | TestStories/mirror-answers |
| write: Admitting: the summary is not widened | TestStories/witnessed-two-members |
| write: TurnedAway: a batch is tried again after it had its place in the queue | TestABatchThatLetLaterOnesGoIsNotTriedAgain |
| write: Stored: a delete does not wait for searches | TestStories/race-07-delete-against-searches |
| write: Stored: a repeated delete does not wait | TestStories/race-07-delete-against-searches |
| write: AwaitingMirror: its failure is ignored | TestStories/mirror-old-folder |
| write: AwaitingMirror: the witnesses are told first | TestStories/mirror-lacks-a-failed-write |
| write: AwaitingWitnesses: skipped with a mirror | TestStories/mirror-old-folder |
| write: AwaitingWitnesses: their failure is ignored | TestAWriteThatCannotBeSentToItsWitnessesFails |
| write: AwaitingWitnesses: a write that gives up succeeds | TestAWriteThatNoWitnessStoresInTimeFails |
| write: AwaitingLeases: they count as known | TestSeedsThatOnceFailed/found-reset-while-a-stored-write-waits |
| write: Holding: leases are not waited out | TestStories/mirror-two-processes |
| write: Holding: a review ends the wait for the node's searches | TestStories/race-07-delete-against-searches |
| write: Holding: a review ends the wait for the mirror's searches | TestStories/mirror-delete-races-answer |
