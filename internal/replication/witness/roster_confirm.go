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

// redraw follows a change of the roster.
func (po *poller) redraw() { po.sample = drawSample(po.member.roster, po.cfg.Self) }

// confirmers returns how many other voters make up half of the roster, for a process that resumes or one that does not.
func (po *poller) confirmers(resumes bool) int {
	if resumes {
		return po.otherHalf()
	}
	return min(po.member.roster.Half(), po.member.roster.Voters()-1) // a node that is no voter has three to ask, or more
}

// otherHalf is the same for a node that knows its own roster not to have gone back, and so counts itself if it votes.
func (po *poller) otherHalf() int {
	if po.member.roster.Excused(po.cfg.Self) {
		return po.member.roster.Half()
	}
	return po.member.roster.Half() - 1
}

// unconfirmed returns how many more members must show a roster from oldest up to the node's own, before its check can end.
func (po *poller) unconfirmed(resumes bool) (need int, oldest uint64) {
	need, oldest = po.confirmers(resumes), 1
	sample, all := po.sample, po.panel.canvassing()
	if all {
		need, oldest, sample = len(po.member.roster.Members)-1, po.member.roster.Number, nil
	}
	confirms := func(id wire.NodeID) bool { return oldest <= po.showed(id) && (all || !po.member.roster.Excused(id)) }
	sampled := 0
	for _, id := range sample {
		if confirms(id) {
			sampled++
		}
	}
	if sampled >= sampleNeeds {
		return 0, oldest
	}
	for i := 0; i < len(po.member.roster.Members) && need > 0; i++ {
		if confirms(po.member.roster.Members[i].ID) {
			need--
		}
	}
	return need, oldest
}

// seekConfirmers polls members that have yet to confirm the roster. If there is a sample, it dials only the sample's
// members, since other handshakes would delay theirs. Since is when the check began.
func (po *poller) seekConfirmers(now clock.Instant, need int, oldest uint64, since time.Duration) {
	known := po.showed
	if !po.panel.canvassing() {
		known = po.sparingExcused(known)
	}
	if po.sample == nil || po.panel.canvassing() {
		po.poll(now, known, oldest, max(need, pollDials), pollDials)
		return
	}
	if now.Mono >= po.nextPoll {
		for _, id := range po.sample {
			if po.showed(id) < oldest {
				po.question(id)
			}
		}
	}
	if now.Mono < since+sampleWait {
		need = 0
	}
	po.poll(now, known, oldest, need, 0)
}

// sparingExcused keeps a poll from the members whose answers would not count.
func (po *poller) sparingExcused(known func(wire.NodeID) uint64) func(wire.NodeID) uint64 {
	return func(id wire.NodeID) uint64 {
		if po.member.roster.Excused(id) {
			return po.member.roster.Number
		}
		return known(id)
	}
}
