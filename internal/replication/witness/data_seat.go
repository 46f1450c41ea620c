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
	w.leftCharter = w.notes.LeftCharter || w.notes.WitnessedIn != roster.Digest{} && w.notes.WitnessedIn != alliance
	if s.Seat != seat && (s.Seat != roster.Digest{} || w.inherited()) {
		w.leftCharter = w.leftCharter || w.cfg.publicKey().Equal(s.Writer) && len(w.pledges.witnessing()) > 0
		s.state = state{Generation: s.Generation, Lineage: s.Lineage, Writer: s.Writer, Reseated: true}
	}
	if s.Seat = seat; s.Settled > 0 && roster.NumberOf(s.Settled) == 0 {
		s.Settled = w.member.roster.At(min(s.Settled, w.member.roster.Number)).Version()
	}
	if !w.member.roster.Includes(s.Settled) { // new stewards have dropped it, or a merge has put it elsewhere
		s.Settled = 0
	}
}

// noteCharter keeps for takeSeat what the data folder may lose.
func (w *Witness) noteCharter(n *notes) {
	switch n.LeftCharter = w.leftCharter; {
	case w.leftCharter:
		n.MovedTo = w.member.roster.Alliance()
	case w.phase != checked:
	case len(w.pledges.witnessing()) > 0:
		n.WitnessedIn = w.member.roster.Alliance()
	default:
		n.WitnessedIn = roster.Digest{}
	}
}

// rechartered reports whether this node came from another charter, as a founder or beside others that did.
func (w *Witness) rechartered() bool {
	return (w.leftCharter || w.notes.MovedTo == w.member.roster.Alliance()) && (w.member.self().Admitted == 1 || w.panel.fellowRechartered())
}

// mayHaveLeftCharter reports whether data with no past is that of a member which may bring records, has yet to run in this alliance,
// and whose fellows came from another charter. It may have been there too, and no present witness knows of those writes.
func (w *Witness) mayHaveLeftCharter() bool {
	ranHere := w.vetted || len(w.state.Lineage) > 0 || w.notes.WitnessedIn == w.member.roster.Alliance() || w.pledges.newest.exists()
	return !ranHere && (w.member.self().Admitted == 1 || w.member.self().Used) && w.panel.fellowRechartered()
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
