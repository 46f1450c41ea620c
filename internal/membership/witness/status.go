package witness

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/register"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/wire"
)

// Status says what a node may do.
type Status struct {
	// Answers is set while the node may answer for its records, and Writes while it may acknowledge writes.
	Answers, Writes bool
	// Paired says that the archive's register must allow each answer too, and takes the writes; see register.State.
	Paired bool
	// Incarnation is durable, and never falls.
	Incarnation uint64
	// Problem says what happened and what to do, unless the node both answers and writes.
	Problem string
	// Notice says where the node does not follow its settings.
	Notice string
	Loss   Loss
	// MirrorNamed says that planners may be asking the mirror in the settings, and MirrorDue that a pledge will name it
	// once it has every write.
	MirrorNamed, MirrorDue bool
	// Second says that this process has yet to learn that no other runs with its key.
	Second bool
	// WentBack says that this process has found its data to be an earlier copy, which may have forgotten a mirror.
	WentBack bool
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
	started  uint64 // the incarnation that the publisher runs under, or 0
	own      *pledge.Pledge
	standing pledge.Standing
}

// show passes the state on to the gate, the publisher and Status. If it could not be saved, nothing new is allowed.
func (w *Witness) show(now clock.Instant, unsaved error) {
	status, refusal := w.judge()
	if refusal = w.judgeMirror(&status, refusal); refusal == nil && (status.Paired || w.pairing == draining) {
		refusal = ErrPending
	}
	old := w.status.Load()
	if unsaved != nil {
		status.Answers = status.Answers && old.Answers && old.Incarnation == status.Incarnation
		status.Writes, status.Incarnation, refusal = false, old.Incarnation, ErrRecovering
		status.Problem = fmt.Sprintf("cannot save this node's pledges: %v. Free some space or repair the disk; the node then goes on by itself", unsaved)
	}
	publishes := status.Answers && !status.Paired
	if w.shown.started != 0 && (!publishes || w.shown.started != status.Incarnation) {
		w.cfg.Publisher.Halt()
		w.shown.started = 0
	}
	if unsaved == nil {
		w.showStanding()
	}
	if publishes && w.shown.started == 0 {
		w.cfg.Publisher.Start(status.Incarnation)
		w.shown.started = status.Incarnation
	}
	w.instruct(now, status.Paired, unsaved == nil && old != nil && old.Paired)
	changed := old == nil || *old != status
	if changed {
		w.status.Store(new(status))
	}
	if unsaved != nil {
		w.gate.refuse(refusal)
	} else {
		var claim stamp
		if publishes {
			claim = w.claim
		}
		w.mirrorLeases.set(now.Mono, w.state.Own.p, status.MirrorNamed && !status.Paired)
		w.rounds.address(now, claim, w.state.Own.p, w.witnessing(), w.contacts, w.chosen != nil && w.chosen == w.state.Pending.p)
		w.gate.set(w.state.Own.p, w.state.Pending.p, refusal)
		changed = changed || w.shown.own != w.state.Own.p
		w.shown.own = w.state.Own.p
	}
	var told []*contact
	if w.phase == checked && status.Answers {
		told = w.contacts
	}
	w.reporter.address(w.claim, told, len(w.roster.Members))
	if changed && old != nil {
		w.cfg.Changed()
	}
}

// witnessing returns the sets of witnesses that must each store an addendum before a write is acknowledged.
// The setting counts even where it is not pledged, so that the first writes too outlast a rollback, as do those of
// an alliance of two.
func (w *Witness) witnessing() [][]wire.NodeID {
	own, pending := w.state.Own.p, w.state.Pending.p
	var sets [][]wire.NodeID
	if own.Kind == pledge.Manifest || w.cfg.Setting == pledge.Manifest && len(own.Witnesses) > 0 {
		sets = append(sets, own.Witnesses)
	}
	if pending != nil && (pending.Kind == pledge.Manifest || w.cfg.Setting == pledge.Manifest && len(pending.Witnesses) > 0) {
		sets = append(sets, pending.Witnesses)
	}
	return sets
}

// showStanding gives the publisher this package's part of the manifest, if that has changed: the node's pledge, its
// site, and what it vouches for as a witness.
func (w *Witness) showStanding() {
	next := w.shown.standing
	if w.wardship.change {
		next.Held, w.wardship.change = w.held(), false
	}
	next.Own, next.Site = nil, w.site
	if w.trusted() && w.settled(w.self().Admitted) {
		if next.Own = w.state.Own.p; w.chosen != nil && w.chosen == w.state.Pending.p {
			next.Own = w.chosen
		}
	}
	if next.Own != w.shown.standing.Own || next.Site != w.shown.standing.Site || !slices.Equal(next.Held, w.shown.standing.Held) {
		w.cfg.Publisher.SetStanding(next)
		// The witnesses no longer vouch for the previous pledge, so the new one is gossiped before the gate lets a
		// write rely on it.
		if before := w.shown.standing.Own; before != nil && before != next.Own {
			w.cfg.Announce()
		}
		w.shown.standing = next
	}
}

// judge gives the status, and the error for a write if the node takes none.
func (w *Witness) judge() (Status, error) {
	s := Status{Incarnation: w.incarnation, Loss: w.loss, WentBack: w.wentBack, Paired: w.paired()}
	s.Second = w.rivalled() || w.phase == checking && !w.Claimed() && !w.writesUnchecked()
	if w.forGood && w.cfg.Setting != pledge.Anything {
		s.Notice = "this node still pledges anything, since it once ran with that setting, or started without the witnesses that would know: " +
			"while it is down, every search needs it. A narrower pledge needs a new key"
	}
	switch {
	case w.origin() == 0:
		s.Problem = roster.ErrRemoved.Error()
	case w.phase == lost:
		s.Problem = w.describeLoss()
	case w.phase == fenced:
		s.Problem = "a newer process is running with this node's key, so this one has stopped answering. Keep one of the two, and restart it"
	case w.phase == checking && w.rivalled():
		s.Problem = "recovering: another process with this node's key may still be running, since this one cannot see that it has ended: " +
			"this folder is a copy, or was moved without a clean stop. Make sure that the other has ended for good, then run `tidewater vouch --dir NODE_DIR`"
	case w.phase == checking || !w.begun() || !w.trusted() && !s.Paired:
		s.Problem = w.describeWait()
		if s.Writes = w.writesUnchecked() && w.begun() && w.admitted(); s.Writes {
			return s, nil
		}
	case !w.settled(w.self().Admitted) && w.announcedAt != 0:
		s.Answers = true
		s.Problem = fmt.Sprintf("waiting up to %.0f s for the last members to store roster %d, which admits this node", announceWait.Seconds(), w.self().Admitted)
		return s, ErrNotAdmitted
	case !w.admitted():
		s.Answers = true
		s.Problem = fmt.Sprintf("waiting until enough members have stored roster %d, which admits this node or resets its witnesses. "+
			"Check that a steward has handed it to a running member, and has removed the members that are gone for good", w.origin())
		return s, ErrNotAdmitted
	case s.Paired && w.logged.State == register.Behind:
		s.Answers, s.Problem = true, "recovering: the data folder is an older copy, and catches up by itself once the mirror is connected. "+
			"If the mirror's copy is lost too, stop the node and restore a newer one, or run `tidewater accept-loss` to go on with what is there: "+
			"later records then stay lost, and records deleted since come back"
	case s.Paired && w.logged.State == register.Stranded:
		s.Answers, s.Problem = true, "recovering: nobody can confirm that this node's disk is current, since "+register.ErrStranded.Error()+
			". Start the mirror. If that is gone for good, and took no writes while this node was away, run `tidewater vouch --dir NODE_DIR`"
	case w.takingOver && !s.Paired:
		s.Answers, s.Problem = true, "starting: taking no writes for about 20 s, until any other process with this node's key has stopped answering"
		return s, errTakingOver
	default:
		s.Answers, s.Writes = true, true
		return s, nil
	}
	return s, ErrRecovering
}

func (w *Witness) describeLoss() string {
	if w.inherited() {
		return fmt.Sprintf("recovering: the data folder was written under another key, so nobody can confirm that it is current; it ends at write %d. "+
			"If no newer copy exists, stop the node and run `tidewater accept-loss`: records written after this copy then stay lost, "+
			"and records deleted since come back", w.cfg.Store.Seq())
	}
	if w.mirrored > w.missing.seq {
		return fmt.Sprintf("recovering: the data folder ends at write %d, and its mirror has shown write %d. Restart the node with that mirror, or stop it and "+
			"restore a copy that holds the write, or run `tidewater accept-loss` to go on with what is there: "+
			"later records then stay lost, and records deleted since come back", w.cfg.Store.Seq(), w.mirrored)
	}
	if own := w.state.Lineage.position(w.cfg.Store.Seq()); own.incarnation > w.missing.incarnation {
		return fmt.Sprintf("recovering: a witness knows of write %d of an earlier process (incarnation %d), which this folder lacks, and which may have been refused. "+
			"This folder has taken writes of its own since, so restore nothing over it. If the other folder exists, save its records with `tidewater export --dir`. "+
			"Then stop this node and run `tidewater accept-loss`", w.missing.seq, w.missing.incarnation)
	}
	found := fmt.Sprintf("is an older copy or another history, and ends at write %d", w.cfg.Store.Seq())
	if w.cfg.Store.Seq() == 0 {
		found = "is empty"
	} else if len(w.state.Lineage) == 0 {
		found = fmt.Sprintf("cannot show which writes it holds, since its file `%s` was damaged or missing", StateFile)
	}
	return fmt.Sprintf("recovering: the data folder %s, but this node has acknowledged write %d (incarnation %d). "+
		"Stop the node and restore a copy of the folder that holds it, or run `tidewater accept-loss` to go on with what is there: "+
		"later records then stay lost, and records deleted since come back", found, w.missing.seq, w.missing.incarnation)
}

func (w *Witness) describeWait() string {
	const vouch = ". If you know that this folder is the node's newest and that no copy of it is running, run `tidewater vouch --dir NODE_DIR`"
	remedy := ". If they are gone for good, a steward can remove them or reset this node's witnesses"
	if w.phase == checking {
		remedy = vouch + ". If members are gone for good, a steward can remove them or reset this node's witnesses"
	}
	var silent []string
	short, _ := w.unconfirmed()
	reached := func(c *contact) bool { return c.claimed && !c.last.unsure || !w.Claimed() && c.shown != 0 }
	switch checks := w.phase == checking; {
	case checks && len(w.roster.Members) == 1 && w.unproven() == "":
		return "starting: waiting a moment for members that this node's folder may not know of"
	case checks && short == 0 && w.unproven() != "":
		return "recovering: nobody can confirm that this node's disk is current, since " + w.unproven() + vouch
	case checks && w.canvassing():
		for i := range w.roster.Members {
			if m := &w.roster.Members[i]; m.ID != w.cfg.Self && w.showed(m.ID) != w.roster.Number {
				silent = append(silent, m.Archive)
			}
		}
		if len(silent) > 0 {
			return fmt.Sprintf("recovering: this node's own witnesses are too few, or not known for sure, so it is waiting for every member to confirm that its disk is current; "+
				"%d not heard yet, such as %s", len(silent), strings.Join(silent[:min(len(silent), pledge.MaxWitnesses)], ", ")) + remedy
		}
	case checks && short > 0 && w.jointly(func(ids []wire.NodeID) bool { return w.quorum(pledge.ReadQuorum, ids, reached) }):
		return fmt.Sprintf("recovering: waiting for %d members to confirm that this node's roster is current. "+
			"Check that they are up, and the peer port both ways", w.confirmers()) + vouch
	}
	for _, c := range w.contacts {
		if m, ok := w.roster.ByID(c.id); ok && !reached(c) {
			silent = append(silent, m.Archive)
		}
	}
	if len(silent) == 0 {
		return "recovering: waiting for this node's witnesses to store its pledge"
	}
	return "recovering: too few of this node's witnesses have confirmed that its disk is current; not heard yet: " +
		strings.Join(silent, ", ") + remedy
}
