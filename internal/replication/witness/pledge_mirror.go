package witness

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// A pledge may name the archive's mirror. Planners ask a mirror only while a pledge that names it is vouched for. So
// every write must reach the named mirror until a later pledge has dropped the name, and rules.DropWait has passed.
const (
	// unknownMirror stands for any mirror that a forgotten pledge may have named. It is no key's name.
	unknownMirror pledge.MirrorName = 2
)

// mirrorNames knows which mirrors planners may be asking, and waits out one that was dropped. It writes Dropped of the state.
type mirrorNames struct {
	cfg     *Config
	alarm   *alarm
	member  *membership
	pledges *pledgeChain
	state   *liveState

	dropEnds  time.Duration // when the wait for state.Dropped ends, or 0 until it has begun
	dropsPair bool          // that wait is only for the mirror of an open register
}

// inUse returns the names in the committed pledge, the pending one and a dropped one. A forgotten pledge named no mirror if no roster has had one.
func (mn *mirrorNames) inUse() [3]pledge.MirrorName {
	dropped := mn.state.Dropped
	if dropped == unknownMirror && !mn.member.self().EverMirrored {
		dropped = 0
	}
	return [...]pledge.MirrorName{leasedMirror(mn.pledges.own()), leasedMirror(mn.pledges.newestPledge()), dropped}
}

// drop notes that planners may go on asking a mirror that the newest pledge no longer names.
func (mn *mirrorNames) drop(name pledge.MirrorName) {
	s := mn.state
	if name == 0 {
		return
	}
	if s.Dropped != 0 && s.Dropped != name {
		name = unknownMirror
	}
	s.Dropped, s.dirty, mn.dropEnds, mn.dropsPair = name, true, 0, false
}

// dropAny is drop for whichever mirror was named. OnlyPair says that none can answer but that of an open register.
func (mn *mirrorNames) dropAny(onlyPair bool) {
	mn.drop(unknownMirror)
	mn.dropsPair = onlyPair
}

// stepDrop clears state.Dropped once rules.DropWait has passed. The wait begins when the committed pledge is shown in the node's
// manifest, and begins again after each start. Dismissed is as in a register.Stance.
func (mn *mirrorNames) stepDrop(now clock.Instant, phase phase, dismissed bool, shown *pledge.Pledge) {
	switch s := mn.state; {
	case s.Dropped == 0:
	case phase == checked && mn.inUse()[2] == 0: // the check has shown the roster to be current
		s.Dropped, s.dirty = 0, true
	case mn.dropsPair && dismissed:
		s.Dropped, s.dirty, mn.dropsPair = 0, true, false
	case phase != checked || !mn.pledges.admitted() || !mn.pledges.trusted():
		mn.dropEnds = 0
	case mn.dropEnds == 0 && shown != mn.pledges.own():
		mn.alarm.dueBy(now.Mono + retryFirst)
	case mn.dropEnds == 0 || now.Mono < mn.dropEnds:
		mn.dropEnds = cmp.Or(mn.dropEnds, now.Mono+rules.DropWait)
		mn.alarm.dueBy(mn.dropEnds)
	default:
		s.Dropped, s.dirty, mn.dropEnds = 0, true, 0
	}
}

// dropsMirror reports whether planners may be asking a mirror other than the one in the settings.
func (mn *mirrorNames) dropsMirror() bool {
	inUse := mn.inUse()
	return slices.ContainsFunc(inUse[:], func(name pledge.MirrorName) bool { return name != 0 && name != pledge.NameOf(mn.cfg.Mirror) })
}

// isFormerMirror reports whether a name is that of a known mirror which the settings no longer have.
func (mn *mirrorNames) isFormerMirror(name pledge.MirrorName) bool {
	return name != 0 && name != unknownMirror && name != pledge.NameOf(mn.cfg.Mirror)
}

// formerMirrorMayAnswer reports whether one of those may have a lease, if the node is not paired.
func (mn *mirrorNames) formerMirrorMayAnswer() bool {
	inUse := mn.inUse()
	return len(mn.pledges.own().Witnesses) > 0 && slices.ContainsFunc(inUse[:], mn.isFormerMirror)
}

// wantedMirror returns the name for the next pledge.
func (w *Witness) wantedMirror(now clock.Instant) pledge.MirrorName {
	name := pledge.NameOf(w.cfg.Mirror)
	switch {
	case name == 0 || w.pledges.forGood || !w.pledges.trusted(): // under anything, an old copy of this node could write without the mirror
		return 0
	case name == leasedMirror(w.pledges.own()):
		return name
	// Once enough members store the roster, every later start of this node knows that it has had a mirror.
	case w.pledges.mayName() && w.mirrorLevel() && (w.mayPair() || w.cannotPair()) && (w.member.roster.Number == 1 || w.poller.stored(now, w.member.roster.Number)):
		return name
	}
	return 0
}

func (w *Witness) mirrorLevel() bool {
	level, _ := w.cfg.MirrorLevel()
	return level
}

// dropAtReset comes before a reset replaces the pledge. The former witnesses may never hear of it, and go on giving a lease to any
// mirror that was named. Only a process that has passed its check knows whether one was.
func (w *Witness) dropAtReset() {
	knows := w.evidence.vetted && w.phase == checked && w.pledges.trusted() && w.mirrors.inUse() == [3]pledge.MirrorName{}
	if !knows || w.pairer.paired() || w.pledges.newestPledge().Paired {
		w.mirrors.dropAny(knows && w.pairer.logged.Open)
	}
}

// judgeMirror fills in the mirror's fields of a status.
func (w *Witness) judgeMirror(s *Status) {
	own, inUse := pledge.NameOf(w.cfg.Mirror), w.mirrors.inUse()
	s.MirrorNamed, s.MirrorDue = s.Paired || own != 0 && slices.Contains(inUse[:], own), w.pledges.mayName() && w.pledges.own().Mirror != own && (!w.mirrorLevel() || w.mayPair() || w.cannotPair())
	s.ShowsAlone, s.Parting = w.outdating.showsAlone(s), w.outdating.parting
}
