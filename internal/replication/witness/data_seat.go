package witness

import (
	"crypto/sha256"
	"slices"

	"tidewater/internal/membership/roster"
)

// A data folder can turn up under another key, in another alliance, or after a merged fork has given
// members other IDs. This file keeps what was saved in one setting from being believed in another.

// takeSeat sets state.Seat, the digest of the alliance and the node's key. If the state was saved under another, it
// forgets the pledges and wards. The lineage stays.
func (w *Witness) takeSeat() {
	s, alliance := &w.state, w.member.roster.Alliance()
	seat := sha256.Sum256(slices.Concat(alliance[:], w.cfg.publicKey()))
	if s.Seat != seat && (s.Seat != roster.Digest{} || w.inherited()) {
		w.evidence.weighFormerSeat()
		s.state = state{Generation: s.Generation, Lineage: s.Lineage, Writer: s.Writer, Reseated: true}
	}
	if s.Seat = seat; s.Settled > 0 && roster.NumberOf(s.Settled) == 0 {
		s.Settled = w.member.roster.At(min(s.Settled, w.member.roster.Number)).Version()
	}
	if !w.member.roster.Includes(s.Settled) { // new stewards have dropped it, or a merge has put it elsewhere
		s.Settled = 0
	}
}

// weighFormerSeat comes before takeSeat forgets the pledges of another.
func (ev *evidence) weighFormerSeat() {
	ev.leftCharter = ev.leftCharter || ev.cfg.publicKey().Equal(ev.state.Writer) && len(ev.pledges.witnessing()) > 0
}

// noteCharter keeps for takeSeat what the data folder may lose.
func (ev *evidence) noteCharter(n *notes, phase phase) {
	switch n.LeftCharter = ev.leftCharter; {
	case ev.leftCharter:
		n.MovedTo = ev.member.roster.Alliance()
	case phase != checked:
	case len(ev.pledges.witnessing()) > 0:
		n.WitnessedIn = ev.member.roster.Alliance()
	default:
		n.WitnessedIn = roster.Digest{}
	}
}

// rechartered reports whether this node came from another charter, as a founder or beside others that did.
func (ev *evidence) rechartered() bool {
	return (ev.leftCharter || ev.notes.MovedTo == ev.member.roster.Alliance()) && (ev.member.self().Admitted == 1 || ev.panel.fellowRechartered())
}

// mayHaveLeftCharter reports whether data with no past is that of a member which may bring records, has yet to run in this alliance,
// and whose fellows came from another charter. It may have been there too, and no present witness knows of those writes.
func (ev *evidence) mayHaveLeftCharter() bool {
	ranHere := ev.vetted || len(ev.state.Lineage) > 0 || ev.notes.WitnessedIn == ev.member.roster.Alliance() || ev.pledges.newest.exists()
	return !ranHere && (ev.member.self().Admitted == 1 || ev.member.self().Used) && ev.panel.fellowRechartered()
}

// inherited reports whether the store holds writes that were made under another key. Neither this key's
// mark nor its witnesses know how far those went, so only the operator can say that the copy will do.
func (w *Witness) inherited() bool {
	if w.cfg.Store.Seq() == 0 {
		return false
	}
	if w.state.Writer != nil {
		return !w.state.Writer.Equal(w.cfg.publicKey())
	}
	return w.mark.keyed != 0 && w.member.self().EarlierKeys > 0
}
