package witness

import (
	"encoding/base64"
	"fmt"
	"strings"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
)

// describe says what keeps the node in a state from answering or writing, and what to do, or returns "".
func (w *Witness) describe(state register.State) string {
	if state == register.Rivalled && w.phase == lost { // which no vouch would mend
		state = register.Lost
	} else if state == register.Confirming && w.accepting && w.phase == checked && w.pairer.logged.State == register.Stranded {
		state = register.Stranded
	}
	switch state {
	case register.Removed:
		return roster.ErrRemoved.Error()
	case register.Lost:
		return w.describeLoss() + w.unnamedMirror()
	case register.Fenced:
		return "a newer process is running with this node's key, so this one has stopped answering. Keep one of the two, and restart it"
	case register.Rivalled:
		return "recovering: another process with this node's key may still be running, since this one cannot see that it has ended: " +
			"this folder is a copy, or was moved without a clean stop. Make sure that the other has ended for good, then run `tidewater vouch --dir NODE_DIR`" +
			". Add --ended, or deletes wait out any home lease that the other had"
	case register.Checking, register.Confirming:
		return w.describeWait()
	case register.Joining:
		return w.describeJoining()
	case register.Outwaiting:
		return "starting: taking no writes for about 20 s, until any other process with this node's key has stopped answering"
	case register.Dropping:
		if w.pairer.paired() {
			return "taking no writes for a few seconds, until the witnesses have stored that the mirror may no longer answer"
		}
		return fmt.Sprintf("taking no writes until the witnesses have stored this node's new pledge, and %.0f s have passed: "+
			"searches may still ask a mirror that was dropped or has its former witnesses", rules.DropWait.Seconds())
	case register.Behind:
		if w.pairer.lacksMore() {
			keep := "It catches up by itself once a mirror that still has them is connected. "
			if w.gaps { // the request then keeps the node from taking its mirror's copy
				keep = "To keep them, stop the node, move its `data` away, and start it with the mirror in its settings. "
			}
			return "recovering: the data folder is an older copy, and the mirror has writes that the earlier `tidewater accept-loss` does not cover. " + keep +
				"Only if the mirror's copy is lost too, stop the node and run that command again: later records then stay lost, and records deleted since come back" + w.unnamedMirror()
		}
		if unnamed := w.unnamedMirror(); unnamed != "" {
			return "recovering: the data folder is an older copy" + unnamed + ". Only if the mirror's copy is lost too, stop the node and restore a newer one, " +
				"or run `tidewater accept-loss`: later records then stay lost, and records deleted since come back"
		}
		return "recovering: the data folder is an older copy, and catches up by itself once the mirror is connected. " +
			"If the mirror's copy is lost too, stop the node and restore a newer one, or run `tidewater accept-loss` to go on with what is there: " +
			"later records then stay lost, and records deleted since come back"
	case register.Stranded:
		if w.accepting {
			return "recovering: too few of this node's witnesses are left to say whether its mirror has taken writes, which `tidewater accept-loss` does not give up. " +
				"Start the mirror. Only if its copy is lost, stop the node and run `tidewater accept-loss --without-mirror`"
		}
		if w.pairer.logged.Unheard {
			return "recovering: this node's witnesses were reset, and it goes on once enough of the former ones answer, or its mirror if that has not restarted. " +
				"If they are gone for good, connect the mirror and run `tidewater vouch --dir NODE_DIR`. If that is gone too, drop it first: any writes that it took alone are then lost"
		}
		return "recovering: nobody can confirm that this node's disk is current, since " + register.ErrStranded.Error() +
			". If the mirror has restarted, connect it and run `tidewater vouch --dir NODE_DIR`. If it is gone, drop it first: any writes that it took alone are then lost"
	default:
		return ""
	}
}

// unnamedMirror returns the way to lose nothing, for a node whose settings may be from before it had its mirror. Otherwise it returns "".
func (w *Witness) unnamedMirror() string {
	mirror := w.member.self().Mirror()
	if w.cfg.Mirror != nil || mirror.Key == nil {
		return ""
	}
	return fmt.Sprintf(". The roster gives this archive a mirror, but its settings name none: to lose nothing, first run `tidewater mirror use %s --dir NODE_DIR`",
		base64.StdEncoding.EncodeToString(mirror.Key))
}

func (w *Witness) describeJoining() string {
	if !w.pledges.settled(w.member.self().Admitted) && w.poller.announcedAt != 0 {
		return fmt.Sprintf("waiting up to %.0f s for the last members to store roster %d, which admits this node", announceWait.Seconds(), w.member.self().Admitted)
	}
	return fmt.Sprintf("waiting until enough members have stored roster %d, which admits this node or resets its witnesses. "+
		"Check that a steward has handed it to a running member, and has removed the members that are gone for good", w.member.origin())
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
	vouch := ". If you know that this folder is the node's newest and that no copy of it is running or about to start"
	if w.pairer.paired() {
		vouch += ", and that its mirror has taken no write without it and will take none"
	}
	vouch += ", run `tidewater vouch --dir NODE_DIR`"
	if w.evidence.copied && w.evidence.neverRan() && len(w.member.roster.Members) == 1 { // a backup in a new folder
		vouch += ". If later writes are lost for good, stop the node and run `tidewater accept-loss`: records deleted since then come back"
	}
	remedy := ". If they are gone for good, a steward can remove them or reset this node's witnesses"
	if w.phase == checking {
		remedy = vouch + ". If members are gone for good, a steward can remove them or reset this node's witnesses"
	}
	var silent []string
	short, _ := w.poller.unconfirmed(w.resumes())
	reached := func(c *contact) bool { return c.claimed && !c.last.unsure || !w.Claimed() && c.shown != 0 }
	switch checks := w.phase == checking; {
	case checks && len(w.member.roster.Members) == 1 && w.unproven() == "":
		return "starting: waiting a moment for members that this node's folder may not know of"
	case checks && w.evidence.rosterWentBack():
		return "recovering: this node's roster is out of date, since " + doubtOfRoster
	case checks && (short == 0 || w.evidence.leftCharter) && w.unproven() != "":
		return "recovering: nobody can confirm that this node's disk is current, since " + w.unproven() + vouch
	case checks && w.panel.canvassing():
		for i := range w.member.roster.Members {
			if m := &w.member.roster.Members[i]; m.ID != w.cfg.Self && w.poller.showed(m.ID) != w.member.roster.Number {
				silent = append(silent, m.Archive)
			}
		}
		if len(silent) > 0 {
			return fmt.Sprintf("recovering: this node's own witnesses are too few, or not known for sure, so it is waiting for every member to confirm that its disk is current; "+
				"%d not heard yet, such as %s", len(silent), strings.Join(silent[:min(len(silent), pledge.MaxWitnesses)], ", ")) + remedy
		}
	case checks && short == 0 && len(w.unheardNewcomers()) > 0:
		m, _ := w.member.roster.ByID(w.unheardNewcomers()[0])
		return fmt.Sprintf("recovering: a fork of the roster was merged, so this node is waiting for the members that were admitted across it, such as %s, "+
			"which may have been its witness", m.Archive) + remedy
	case checks && short > 0 && w.pledges.jointly(func(ids []wire.NodeID) bool { return w.panel.quorum(rules.ReadQuorum, ids, reached) }):
		return fmt.Sprintf("recovering: waiting for %d members to confirm that this node's roster is current. "+
			"Check that they are up, and the peer port both ways", w.poller.confirmers(w.resumes())) + vouch
	}
	for _, c := range w.panel.contacts {
		if m, ok := w.member.roster.ByID(c.id); ok && !reached(c) {
			silent = append(silent, m.Archive)
		}
	}
	if len(silent) == 0 {
		return "recovering: waiting for this node's witnesses to store its pledge"
	}
	return "recovering: too few of this node's witnesses have confirmed that its disk is current; not heard yet: " +
		strings.Join(silent, ", ") + remedy
}
