package main

// fault is the removal of a rule, or of a part of one.
type fault uint8

const (
	none fault = iota
	secondLikeFirst
	secondAppendsLikeFirst
	secondClaimsByReadQuorum
	secondCountsAbstainers
	secondHolds
	firstNeedsVotes
	holdsByAbstainers
	promisesTwice
	resumesEpoch
	adoptsOwnLog
	adoptsLongest
	showsAdoptedAtOnce
	takesLowerEpoch
	takesShorterLog
	noBodies
	leasesToAnyone
	startForgetsLeases
	timedFromGrant
	holdsDespitePromise
	singleTakesPlainLease
	keepsLeaseAfterDrop
	ignoresLeases
	leasesByKey
	sparesEveryLease
	claimIgnoresHolder
	showsBeforeOwnSync
	readsWithoutLease
	readsPending
	readsAroundPending
	noticeByNumber
	noticeOfLaterEpoch
	noPoll
	pollsUnsettled
	deleteWaitsForLeaseOnly
	forgetsEndedLease
	receiptEndsSearches
	searchesByKey
	deleteIgnoresHolder
	holderSpeaksOnce
	startForgetsSearches
	floorWithOneCopy
	floorBeforeShown
	beatsWithoutLease
	neverAbstains
	abstainerGivesReceipts
	abstainerLists
	confirmsByOldPoll
	catchesUpAtOnce
	mergeCountsItself
	mergesNoPromise
	mergesWithoutMachine
	secondStandsIn
	twinVotes
	changeNeedsOnlyNew
	changeNeedsOnlyOld
	changesOverlap
	claimsInOwnSetup
	leaseInOldSetup
	changeHasNoEnd
	endsBeforeShown
	addsEmptyMachine
	admitsAtOnce
	changeForgetsSearches
	leaderForgetsSearches
	answersOldMessages
	unwitnessedAlone
	takesPartOfAdoptedLog
	ignoresYoungLease
	youngDespitePromise
	youngUnsettled
	faultCount
)

// plant is a case that must break a promise. With no fault it shows a limit of the rules.
type plant struct {
	name  string // begins with the number of its rule
	fault fault
	want  promise
	text  string
}

func (p plant) config() config {
	c := mustParse(p.text)
	c.name, c.fault, c.want = p.name, p.fault, p.want
	return c
}

var planted = []plant{
	{"1 the second machine has the first's quorums", secondLikeFirst, saved, "AB/123 e2 n2 f1"},
	{"1 the second appends by a write quorum", secondAppendsLikeFirst, notHidden, "AB/123 e3 n1 f1"},
	{"1 the second claims by a read quorum", secondClaimsByReadQuorum, saved, "AB/123 e2 n2 f1"},
	{"1 the second counts abstainers", secondCountsAbstainers, saved, "AB/12 e2 n2 f1"},
	{"1 the second takes a holder's lease", secondHolds, neverBack, "AB/12 e3 n1 f1 twin sound-disks B-reads leases"},
	{"1 a holder counts abstainers", holdsByAbstainers, neverBack, "AB/12 e2 n1 f1 leases"},
	{"1 the first counts no abstainer", firstNeedsVotes, recovers, "AB/12 e1 n1 recovery"},
	{"2 an epoch is promised twice", promisesTwice, forwardOnly, "AB/12 e2 n1 contested"},
	{"2 a restart resumes its epoch", resumesEpoch, saved, "AB/12 e2 n2 late-sync"},
	{"3 adopts its own log", adoptsOwnLog, saved, "AB/12 e2 n2"},
	{"3 adopts the longest log", adoptsLongest, saved, "AB/12 e3 n3"},
	{"3 shows the adopted log at once", showsAdoptedAtOnce, saved, "AB/12 e3 n2"},
	{"4 a witness takes a lower epoch", takesLowerEpoch, saved, "AB/12 e2 n2"},
	{"4 a late append shortens a log", takesShorterLog, saved, "AB/12 e2 n2"},
	{"4 no bodies, and a take-over", noBodies, takesOver, "AB/12 e2 n1 bodies"},
	{"4 no bodies, and a lost disk", noBodies, saved, "AB/12 e2 n1 bodies"},
	{"5 a lease for one that is behind", leasesToAnyone, neverBack, "AB/12 e2 n1 leases"},
	{"5 a start forgets leases", startForgetsLeases, neverBack, "A/12 e2 n1 f1 clone-A restarts leases"},
	{"5 a lease is timed from its arrival", timedFromGrant, neverBack, "AB/12 e2 n1 leases"},
	{"5 a holder's lease despite a higher promise", holdsDespitePromise, neverBack, "A/12 e2 n1 f1 clone-A leases"},
	{"5 a plain lease with one machine", singleTakesPlainLease, neverBack, "A/12 e2 n1 f1 clone-A leases"},
	{"6 keeps its lease after a drop", keepsLeaseAfterDrop, neverBack, "AB/12 e3 n1 f1 clone-A sound-disks A-reads leases"},
	{"7 ignores leases", ignoresLeases, neverBack, "AB/12 e2 n1 leases"},
	{"7 tells leases by key", leasesByKey, neverBack, "AB/12 e1 n1 clone-B leases"},
	{"7 an adopted log waits for no lease", sparesEveryLease, neverBack, "AB/12 e2 n1 leases"},
	{"7 a claim ignores the holder's lease", claimIgnoresHolder, neverBack, "AB/12 e2 n1 f1 clone-A leases"},
	{"7 shows before its own sync", showsBeforeOwnSync, saved, "AB/12 e2 n2 f1 late-sync"},
	{"8 reads without a lease", readsWithoutLease, neverBack, "AB/12 e2 n1 leases"},
	{"8 reads what is pending", readsPending, neverBack, "AB/12 e2 n1 leases"},
	{"8 reads around what is pending", readsAroundPending, neverBack, "AB/12 e2 n1 leases"},
	{"8 a notice names only a number", noticeByNumber, saved, "AB/12 e2 n2 leases"},
	{"8 a notice of a later epoch counts", noticeOfLaterEpoch, saved, "AB/12 e3 n1 clone-B leases"},
	{"9 reads with no poll", noPoll, neverBack, "AB/12 e2 n1 polls"},
	{"9 polls before its first show", pollsUnsettled, neverBack, "AB/12 e2 n1 polls"},
	{"10 waits only for leases", deleteWaitsForLeaseOnly, deleted, "AB/12 e2 n1 searches"},
	{"10 witnesses forget a lease at its end", forgetsEndedLease, deleted, "AB/12 e2 n1 searches"},
	{"10 holding the delete is enough", receiptEndsSearches, deleted, "AB/12 e2 n1 searches"},
	{"10 a process speaks for its predecessor", searchesByKey, deleted, "AB/12 e2 n1 searches"},
	{"10 ignores the holder's searches", deleteIgnoresHolder, deleted, "A/12 e2 n1 f1 clone-A sound-disks searches"},
	{"10 the holder's word covers later deletes", holderSpeaksOnce, deleted, "A/12 e2 n2 f1 clone-A sound-disks A-reads searches"},
	{"10 a start relies on the witnesses", startForgetsSearches, deleted, "A/12 e2 n1 f1 twin sound-disks searches"},
	{"11 the floor needs one machine", floorWithOneCopy, saved, "AB/12 e2 n1 bodies"},
	{"11 the floor passes what is not shown", floorBeforeShown, takesOver, "AB/123 e3 n1 f1 bodies"},
	{"12 beats without a lease", beatsWithoutLease, notHidden, "AB/12 e2 n1 leases"},
	{"13 six never abstain, and two go back", neverAbstains, neverBack, "AB/123456 e1 n1 f2 B-reads leases"},
	{"13 six never abstain, one lies and one goes back", neverAbstains, neverBack, "AB/123456 e1 n1 f2 liar B-reads leases"},
	{"13 an abstainer gives receipts", abstainerGivesReceipts, saved, "AB/12 e2 n2 f1"},
	{"13 an abstainer lists", abstainerLists, notHidden, "A/123456 e1 n1 f2 liar planner"},
	{"13 a leader catches it up with no poll", noPoll, notHidden, "AB/123 e2 n1 f1 planner"},
	{"13 an earlier poll catches it up", confirmsByOldPoll, notHidden, "AB/12 e2 n1 f1 planner"},
	{"13 it catches up while its earlier replies count", catchesUpAtOnce, saved, "AB/12 e2 n2 f1"},
	{"13 a merge counts the witness itself", mergeCountsItself, notHidden, "A/123 e1 n1 f1 planner"},
	{"13 a merge takes no promise", mergesNoPromise, saved, "AB/1234 e2 n2 f1"},
	{"13 no machine stands in at a merge", mergesWithoutMachine, recovers, "AB/12>BA/12 e1 n1 recovery"},
	{"13 the second machine stands in", secondStandsIn, notHidden, "AB/12 e1 n1 f1 planner"},
	{"14 a witness's twin votes", twinVotes, neverBack, "AB/12 e1 n1 f1 twin leases"},
	{"15 a change needs only the new quorum", changeNeedsOnlyNew, saved, "AB/12>AB/13 e2 n2"},
	{"15 a change needs only the old quorum", changeNeedsOnlyOld, saved, "AB/12>AB/34 e2 n3"},
	{"15 two changes overlap", changesOverlap, saved, "AB/12>AB/13>AB/34 e2 n3"},
	{"15 a claim goes by its own setup", claimsInOwnSetup, saved, "AB/12>AB/13 e2 n3"},
	{"15 a lease goes by the old setup", leaseInOldSetup, neverBack, "AB/12>AB/13 e1 n2 leases"},
	{"16 a change has no end", changeHasNoEnd, notHidden, "A/12>A/13 e1 n2 planner"},
	{"16 the end is sent before the change is shown", endsBeforeShown, notHidden, "AB/12>AB/34 e2 n3 planner"},
	{"17 an empty machine is added", addsEmptyMachine, saved, "A/12>AB/12 e1 n2 bodies"},
	{"17 a machine is added while earlier replies count", admitsAtOnce, notHidden, "A/12>AB/12 e2 n2 f1 clone-B"},
	{"19 the change-over is shown while earlier replies count", admitsAtOnce, notHidden, "old:AB/12>AB/12 e2 n2 f1 clone-B"},
	{"18 a change forgets searches", changeForgetsSearches, deleted, "AB/12>AB/13 e1 n2 searches"},
	{"18 only the witnesses remember them", leaderForgetsSearches, deleted, "AB/12>AB/13 e1 n2 searches"},
	{"19 old messages are answered", answersOldMessages, neverBack, "old:AB/12>AB/12 e1 n2 f1 B-reads leases"},
	{"20 an unwitnessed first machine goes alone", unwitnessedAlone, saved, "AB/ e2 n2 f1"},
	{"4 as built, part of an adopted log is taken", takesPartOfAdoptedLog, saved, "AB/12 e3 n2 as-built"},
	{"9 as built, an adopted log ignores a young lease", ignoresYoungLease, neverBack, "AB/12 e2 n1 as-built leases"},
	{"9 as built, a young lease despite a higher promise", youngDespitePromise, neverBack, "AB/12 e2 n1 f1 clone-A sound-disks as-built leases"},
	{"9 as built, a young lease before the first show", youngUnsettled, neverBack, "AB/12 e2 n1 as-built leases"},
	{"7 as built, a sole machine ignores its original's lease", claimIgnoresHolder, neverBack, "bare:A/12 e2 n1 f1 clone-A leases"},
	{"13 as built, an abstainer lists a sole machine", abstainerLists, notHidden, "bare:A/123456 e1 n1 f2 liar planner"},
	{"limit: the first machine and a witness go back, of two", none, saved, "AB/12 e2 n2 f2"},
	{"limit: one of five lies", none, neverBack, "AB/12345 e1 n1 f1 liar leases"},
	{"limit: one of six lies, and two go back", none, notHidden, "A/123456 e1 n1 f3 liar planner"},
	{"limit: one of six lies, beside a clone", none, neverBack, "A/123456 e2 n1 f2 liar clone-A leases"},
}
