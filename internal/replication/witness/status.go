package witness

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
)

// Status says what a node may do.
type Status struct {
	// State decides the next two.
	State register.State
	// Answers is set while the node may answer for its records, and Writes while it may acknowledge writes.
	Answers, Writes bool
	// Paired says that the archive's register must allow each answer too, and takes the writes; see register.State.
	Paired bool
	// Incarnation is durable, and never falls.
	Incarnation uint64
	// Problem says what happened and what to do, unless the node both answers and writes.
	Problem string
	// Unsaved says that the disk has failed to take the node's pledges.
	Unsaved bool
	// Notice says where the node does not follow its settings.
	Notice string
	Loss   Loss
	// MirrorNamed says that planners may be asking the mirror in the settings, and MirrorDue that a pledge will name it
	// once it has every write.
	MirrorNamed, MirrorDue bool
	// ShowsAlone is the last write that reads may show although the mirror has not confirmed it.
	ShowsAlone uint64
	// Parting says that reads must wait, since a mirror that was dropped may still answer without the node's last write.
	Parting bool
	// Second says that this process has yet to learn that no other runs with its key.
	Second bool
	// Defers and Yields are as for a link.Node. A folder defers once its check has gone against it, and one that is to accept a loss yields.
	Defers, Yields bool
	// WentBack says that this process has found its data to be an earlier copy, which may have forgotten a mirror.
	WentBack bool
	// Outrun is zero, or an entry that the data lacks and that keeps a pending accept-loss from taking effect.
	Outrun register.Point
}

// Loss is what accept-loss gave up, once it has taken effect in this process.
type Loss struct {
	Accepted bool
	// Held is the last write on the disk. Acknowledged is the last that the mark or a witness knew of and the disk lacked, or 0.
	Held, Acknowledged uint64
	Gaps               bool // damaged parts of earlier writes were set aside
}

// Writes returns how many writes, at least, were lost.
func (l Loss) Writes() uint64 { return l.Acknowledged - min(l.Held, l.Acknowledged) }

// Status returns the current status without waiting.
func (w *Witness) Status() Status { return *w.status.Load() }

// shown is what the rest of the node was last told.
type shown struct {
	started   uint64 // the incarnation that the publisher runs under, or 0
	own       *pledge.Pledge
	standing  pledge.Standing
	sole      soleTerms
	returnsAt time.Duration // when it is register.Present again
}

// show passes the state on to the gate, the publisher and Status. If it could not be saved, nothing new is allowed.
func (w *Witness) show(now clock.Instant, unsaved error) {
	w.Home.show(unsaved == nil)
	status, refusal := w.judge()
	old := w.status.Load()
	if unsaved != nil {
		status.Answers = status.Answers && old.Answers && old.Incarnation == status.Incarnation
		status.Unsaved, status.Writes, status.Incarnation, refusal = true, false, old.Incarnation, ErrRecovering
		status.Problem = fmt.Sprintf("cannot save this node's pledges: %v. Free some space or repair the disk; the node then goes on by itself", unsaved)
	}
	publishes := status.Answers && !status.Paired
	if w.shown.started != 0 && (!publishes || w.shown.started != status.Incarnation) {
		w.cfg.Courier.Halt()
		w.shown.started = 0
	}
	if unsaved == nil {
		w.showStanding()
	}
	w.pairer.stepStandIn(now, &status, w.incarnation)
	if publishes && w.shown.started == 0 {
		w.cfg.Courier.Start(status.Incarnation)
		w.shown.started = status.Incarnation
	}
	w.instruct(now, status.Paired, unsaved == nil && old != nil && old.Paired && !w.outwaitsStandIn())
	changed := old == nil || *old != status
	if changed {
		w.status.Store(new(status))
	}
	if unsaved != nil {
		w.gate.refuse(refusal)
	} else {
		w.mirrorLeases.set(now.Mono, w.pledges.own(), status.MirrorNamed && !status.Paired)
		w.instructSole(now, w.shown.started)
		w.gate.set(w.pledges.own(), w.pledges.pending(), refusal)
		changed = changed || w.shown.own != w.pledges.own()
		w.shown.own = w.pledges.own()
	}
	if changed && old != nil {
		w.cfg.Changed()
	}
}

// showStanding gives the publisher this package's part of the manifest, if that has changed: the node's pledge, its
// site, and what it vouches for as a witness.
func (w *Witness) showStanding() {
	next := w.shown.standing
	if w.wards.change {
		next.Held, next.Absences, w.wards.change = w.wards.held(), w.wards.absences(), false
	}
	next.Own, next.Site, next.Region = w.pledges.published(), w.chooser.placer.Site(), w.chooser.placer.Region
	if next.Own != w.shown.standing.Own || next.Site != w.shown.standing.Site || next.Region != w.shown.standing.Region ||
		!slices.Equal(next.Held, w.shown.standing.Held) || !next.Absences.Equal(w.shown.standing.Absences) {
		w.cfg.Courier.SetStanding(next)
		// The witnesses no longer vouch for the previous pledge, so the new one is gossiped before the gate lets a
		// write rely on it.
		if before := w.shown.standing.Own; before != nil && before != next.Own {
			w.cfg.Announce()
		}
		w.shown.standing = next
	}
}
