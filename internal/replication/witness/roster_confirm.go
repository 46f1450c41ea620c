package witness

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// A rolled-back machine has an old roster, which may name witnesses that were since removed or reset. So a starting
// node needs half of the members to confirm its roster, by showing no later one. In a large alliance that many links
// take long to make, so sampleNeeds of a sample of sampleSize members are enough. If more than half of all members have
// a later roster, the sample confirms the old one less than once in three billion times.
const (
	sampleSize  = 64
	sampleNeeds = 56
	// sampleWait is how long only the sample is asked, before other members are too.
	sampleWait = 2 * time.Second
)

// drawSample returns the members whose answers may replace those of half of r, or none if half is no more than a
// sample. Members are ranked by a hash of the unordered pair of IDs, so two nodes tend to choose each other, and when
// many start together most links serve both ends.
func drawSample(r *roster.Roster, self wire.NodeID) (sample []wire.NodeID) {
	if r.Half() <= sampleSize {
		return nil
	}
	ranks := make([]uint64, r.Slots())
	var pair [8]byte
	for i := range r.Members {
		if id := r.Members[i].ID; id != self && !r.Excused(id) {
			binary.LittleEndian.PutUint64(pair[:], uint64(min(self, id))<<32|uint64(max(self, id)))
			ranks[id], sample = xxh3.Hash(pair[:]), append(sample, id)
		}
	}
	slices.SortFunc(sample, func(a, b wire.NodeID) int { return cmp.Compare(ranks[a], ranks[b]) })
	return slices.Clone(sample[:sampleSize])
}

// confirmers returns how many other voters make up half of the roster.
func (w *Witness) confirmers() int {
	if w.resumes() {
		return w.otherHalf()
	}
	return min(w.member.roster.Half(), w.member.roster.Voters()-1) // a node that is no voter has three to ask, or more
}

// otherHalf is the same for a node that knows its own roster not to have gone back, and so counts itself if it votes.
func (w *Witness) otherHalf() int {
	if w.member.roster.Excused(w.cfg.Self) {
		return w.member.roster.Half()
	}
	return w.member.roster.Half() - 1
}

// unconfirmed returns how many more members must show a roster from oldest up to the node's own, before its check can end.
func (w *Witness) unconfirmed() (need int, oldest uint64) {
	need, oldest = w.confirmers(), 1
	sample, all := w.sample, w.panel.canvassing()
	if all {
		need, oldest, sample = len(w.member.roster.Members)-1, w.member.roster.Number, nil
	}
	confirms := func(id wire.NodeID) bool { return oldest <= w.showed(id) && (all || !w.member.roster.Excused(id)) }
	sampled := 0
	for _, id := range sample {
		if confirms(id) {
			sampled++
		}
	}
	if sampled >= sampleNeeds {
		return 0, oldest
	}
	for i := 0; i < len(w.member.roster.Members) && need > 0; i++ {
		if confirms(w.member.roster.Members[i].ID) {
			need--
		}
	}
	return need, oldest
}

// seekConfirmers polls members that have yet to confirm the roster. If there is a sample, it dials only the sample's
// members, since other handshakes would delay theirs.
func (w *Witness) seekConfirmers(now clock.Instant, need int, oldest uint64) {
	known := w.showed
	if !w.panel.canvassing() {
		known = w.sparingExcused(known)
	}
	if w.sample == nil || w.panel.canvassing() {
		w.poll(now, known, oldest, max(need, pollDials), pollDials)
		return
	}
	if now.Mono >= w.nextPoll {
		for _, id := range w.sample {
			if w.showed(id) < oldest {
				w.question(id)
			}
		}
	}
	if now.Mono < w.checkingSince+sampleWait {
		need = 0
	}
	w.poll(now, known, oldest, need, 0)
}

// sparingExcused keeps a poll from the members whose answers would not count.
func (w *Witness) sparingExcused(known func(wire.NodeID) uint64) func(wire.NodeID) uint64 {
	return func(id wire.NodeID) uint64 {
		if w.member.roster.Excused(id) {
			return w.member.roster.Number
		}
		return known(id)
	}
}
