package witness

import (
	"cmp"
	"slices"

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

// mirrorsInUse returns the names in the committed pledge, the pending one and a dropped one. A forgotten pledge named no mirror if no roster has had one.
func (w *Witness) mirrorsInUse() [3]pledge.MirrorName {
	dropped := w.state.Dropped
	if dropped == unknownMirror && !w.self().EverMirrored {
		dropped = 0
	}
	return [...]pledge.MirrorName{leasedMirror(w.state.Own.p), leasedMirror(w.newestPledge()), dropped}
}

// wantedMirror returns the name for the next pledge.
func (w *Witness) wantedMirror(now clock.Instant) pledge.MirrorName {
	name := pledge.NameOf(w.cfg.Mirror)
	switch {
	case name == 0 || w.forGood || !w.trusted(): // under anything, an old copy of this node could write without the mirror
		return 0
	case name == leasedMirror(w.state.Own.p):
		return name
	// Once enough members store the roster, every later start of this node knows that it has had a mirror.
	case w.mayName() && w.mirrorLevel() && (w.mayPair() || w.cannotPair()) && (w.roster.Number == 1 || w.stored(now, w.roster.Number)):
		return name
	}
	return 0
}

func (w *Witness) mirrorLevel() bool {
	level, _ := w.cfg.MirrorLevel()
	return level
}

// mayName reports whether a steward has admitted the mirror in the settings, and the pledge allows one.
func (w *Witness) mayName() bool {
	return w.cfg.Mirror != nil && !w.forGood && w.cfg.Mirror.Equal(w.self().Mirror().Key)
}

// drop notes that planners may go on asking a mirror that the newest pledge no longer names.
func (w *Witness) drop(name pledge.MirrorName) {
	s := &w.state
	if name == 0 {
		return
	}
	if s.Dropped != 0 && s.Dropped != name {
		name = unknownMirror
	}
	s.Dropped, w.dirty, w.dropEnds, w.dropsPair = name, true, 0, false
}

// dropAtReset comes before a reset replaces the pledge. The former witnesses may never hear of it, and go on giving a lease to any
// mirror that was named. Only a process that has passed its check knows whether one was.
func (w *Witness) dropAtReset() {
	knows := w.vetted && w.phase == checked && w.trusted() && w.mirrorsInUse() == [3]pledge.MirrorName{}
	if !knows || w.paired() || w.newestPledge().Paired {
		w.drop(unknownMirror)
		w.dropsPair = knows && w.logged.Open
	}
}

// stepDrop clears state.Dropped once rules.DropWait has passed. The wait begins when the committed pledge is in the node's
// manifest, and begins again after each start.
func (w *Witness) stepDrop(now clock.Instant) {
	switch s := &w.state; {
	case s.Dropped == 0:
	case w.phase == checked && w.mirrorsInUse()[2] == 0: // the check has shown the roster to be current
		s.Dropped, w.dirty = 0, true
	case w.dropsPair && w.logged.Dismissed:
		s.Dropped, w.dirty, w.dropsPair = 0, true, false
	case w.phase != checked || !w.admitted() || !w.trusted():
		w.dropEnds = 0
	case w.dropEnds == 0 && w.shown.standing.Own != s.Own.p:
		w.dueBy(now.Mono + retryFirst)
	case w.dropEnds == 0 || now.Mono < w.dropEnds:
		w.dropEnds = cmp.Or(w.dropEnds, now.Mono+rules.DropWait)
		w.dueBy(w.dropEnds)
	default:
		s.Dropped, w.dirty, w.dropEnds = 0, true, 0
	}
}

// judgeMirror fills in the mirror's fields of a status.
func (w *Witness) judgeMirror(s *Status) {
	own, inUse := pledge.NameOf(w.cfg.Mirror), w.mirrorsInUse()
	s.MirrorNamed, s.MirrorDue = s.Paired || own != 0 && slices.Contains(inUse[:], own), w.mayName() && w.state.Own.p.Mirror != own && (!w.mirrorLevel() || w.mayPair() || w.cannotPair())
	s.ShowsAlone, s.Parting = w.showsAlone(s), w.outdating.parting
}

// dropsMirror reports whether planners may be asking a mirror other than the one in the settings.
func (w *Witness) dropsMirror() bool {
	inUse := w.mirrorsInUse()
	return slices.ContainsFunc(inUse[:], func(name pledge.MirrorName) bool { return name != 0 && name != pledge.NameOf(w.cfg.Mirror) })
}
