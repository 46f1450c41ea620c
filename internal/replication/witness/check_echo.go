package witness

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
)

// outclaims reports whether another process has claimed this one's incarnation, or a higher one.
func (w *Witness) outclaims(s stamp) bool { return s.Major >= w.claim.Major && !s.same(w.claim) }

// isNews reports whether an echoed stamp would change what the node does.
func (w *Witness) isNews(slot int, s stamp) bool {
	switch slot {
	case claim:
		return w.outclaims(s) || w.mayHideLease(s) || w.mayStillRun(s) || w.endsResume(s) || w.Home.isNews(s)
	case progress:
		return !w.explains(s.position()) && !w.pairer.registerHas(s.position())
	}
	return s.outranks(w.pledges.newest) || s.forGood() && !w.pledges.forGood
}

// vet reports whether this node signed every stamp in an echo that is news. A stamp that names no alliance may be from
// another alliance, so it is removed from m, unless the disk too is from before stamps named one.
func (w *Witness) vet(m *message) bool {
	for slot, s := range m.stamps {
		switch {
		case !w.isNews(slot, s) || s.verify(w.signer.context, slot, w.cfg.publicKey()):
		case !s.verify(unboundContext, slot, w.cfg.publicKey()):
			return false
		case !w.trustsUnbound:
			m.stamps[slot] = stamp{}
		}
	}
	return true
}

// hearEcho compares the stamps that a member holds with the node's own state. It acts on them even after the check has
// passed, since a slow witness may be the only one that knows of a write.
func (w *Witness) hearEcho(now clock.Instant, from wire.NodeID, m *message) {
	if w.phase == fenced {
		return
	}
	if !w.vet(m) {
		w.counts.forged.Add(1)
		return
	}
	rival, at, h := m.stamps[claim], m.stamps[progress].position(), m.stamps[header]
	if w.phase == lost { // the first witness to answer may not have heard of the last write, and accept-loss gives up only what is noted
		w.incarnation = max(w.incarnation, rival.Major)
		w.expect(at)
		return
	}
	if w.endsResume(rival) {
		w.resumer.giveUp()
	}
	c := w.panel.contact(from)
	if m.asker == w.wards.nonce {
		if c != nil {
			c.noteShown(rival, w.Claimed())
		}
		w.poller.noteRoster(now, from, m)
	}
	if h.forGood() {
		w.pledges.setForGood()
	}
	w.Home.meet(now, rival)
	if c != nil && w.mayHideLease(rival) {
		w.succession.restart()
	}
	if c != nil && w.mayStillRun(rival) {
		w.rival, w.lastRival = true, max(w.lastRival, rival.Major)
	}
	if w.outclaims(rival) {
		// If this witness had stored our claim, a higher one is from a process that started after ours. Any other may
		// be from a process that has ended, so we outrank it.
		if c != nil && c.claimed && rival.Major > w.incarnation {
			w.fence(rival.Major)
			return
		}
		w.claimIncarnation(now, rival.Major+1)
	}
	if w.expect(at); w.phase == lost {
		return
	}
	if h.outranks(w.pledges.newest) {
		w.adopt(now, h)
	}
	// A former witness may not know that it was replaced. Like any other, it is told only a header that is saved.
	if c == nil && m.asker == 0 && w.pledges.header.exists() && !w.unsaved() && w.mark.reserved == w.reservation {
		w.cfg.Net.Send(from.FirstMachine(), wire.ForWitness, (&message{kind: report, stamps: [slots]stamp{claim: w.claim, header: w.pledges.header}}).encode())
	}
	// A witness with another roster may know of a reset that has replaced it, so its first echo does not count.
	if c != nil && rival.same(w.claim) && (w.member.roster.Includes(m.roster) || c.claimed) && !c.last.corrects(m) {
		c.noteEcho(now, m, m.asker == w.wards.nonce)
	}
}

// adopt takes a header that outranks every one that this process knows. If the disk lacks its pledge, the check starts again.
func (w *Witness) adopt(now clock.Instant, h stamp) {
	// A header is told only once its reset is settled. So if the members confirm a roster without that, new stewards have dropped it.
	if h.Major >= pledge.First(w.member.self().WitnessReset+1) {
		if short, _ := w.poller.unconfirmed(w.resumes()); short > 0 || len(w.member.roster.Members) == 1 {
			return // the reset may be yet to come
		}
	}
	w.pledges.hearOf(h)
	w.evidence.weighHeader(h)
	w.wentBack = w.wentBack || w.evidence.forgotNewest
	if h.Major >= pledge.First(w.member.self().WitnessReset) && !w.evidence.missedStewards() {
		w.pledges.settle(w.member.origin()) // no header is told before that
	}
	if !w.pledges.adopt(h) {
		return
	}
	if h.paired() {
		w.pairer.reach(unpaired)
	} else {
		w.mirrors.drop(unknownMirror)
	}
	w.recheck(now)
}
