package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/wire"
)

const (
	// A witness is overdue, and another is asked as well, after twice its usual wait and overdueSlack.
	overdueSlack = 25 * time.Millisecond
	// refreshAfter is how long a witness that no round needs may hold an earlier manifest with the same filters.
	refreshAfter = time.Minute
)

// holder is what rounds know of one witness.
type holder struct {
	id       wire.NodeID
	nonce    uint64        // names its process
	echoedAt time.Duration // when its last echo came
	// current is set once it has stored a request that repeats its nonce, and so may list this node.
	current bool

	// The next delta starts from have, which it sent on finding that one did not fit, or else from base.
	base       *manifest.Manifest
	have       []byte
	repairedAt time.Duration

	sent      uint64 // the last round sent
	pledgedIn uint64 // the first round sent with the pledge that base has
	sentAt    time.Duration
	owes      bool // a request is unanswered, and one has been since owedSince
	owedSince time.Duration
	retry     time.Duration // from sentAt until tend asks again
	usual     time.Duration // how long it takes to answer, smoothed

	stored  uint64        // the latest round that it has stored
	askedAt clock.Instant // when the request was sent by which it last said so
}

func (h *holder) overdueAt() time.Duration { return h.owedSince + 2*h.usual + overdueSlack }

func (h *holder) holds(now clock.Instant, round uint64) bool {
	return h.stored >= round && now.Age(h.askedAt) < quorumTime
}

// outdated reports whether the last manifest sent lacks the committed pledge, if there is one to show.
func (h *holder) outdated(own *pledge.Pledge) bool {
	return h.base == nil || own != nil && (h.base.Standing.Own == nil || h.base.Standing.Own.Number != own.Number)
}

// smooth moves a usual wait toward a sample. One pause must not make a witness seem slow for long.
func smooth(usual, sample time.Duration) time.Duration {
	if sample = min(sample, retryMost); usual == 0 {
		return sample
	}
	return usual + (sample-usual)/4
}

func (r *rounds) send(now clock.Instant, h *holder) {
	now.Mono = max(now.Mono, h.sentAt) // writers read the clock before they take the lock
	m := message{kind: addendum, nonce: h.nonce, asker: r.w.wardship.nonce, sent: now.Mono, round: r.round, head: r.manifest.Bytes()}
	m.stamps[claim], m.stamps[progress] = r.claim, r.progress
	m.delta = deltaFor(r.manifest, h.have, h.base)
	r.w.cfg.Net.Send(h.id, wire.Witness, m.encode())
	r.w.counts.addenda.Add(1)
	if !h.owes {
		h.owes, h.owedSince = true, now.Mono
	}
	if h.outdated(r.manifest.Standing.Own) {
		h.pledgedIn = r.round
	}
	h.base, h.have, h.sent, h.sentAt = r.manifest, nil, r.round, now.Mono
}

// deltaFor returns what leads to m from the parts that have describes or, failing that, from base.
func deltaFor(m *manifest.Manifest, have []byte, base *manifest.Manifest) []byte {
	if have != nil {
		if delta, err := m.AppendDelta(nil, have); err == nil {
			return delta
		}
	}
	return m.AppendSince(nil, base)
}

func (r *rounds) holder(id wire.NodeID) *holder {
	if i := slices.IndexFunc(r.holders, func(h *holder) bool { return h.id == id }); i >= 0 {
		return r.holders[i]
	}
	return nil
}

// tend brings witnesses up to date though no write waits for them: at once one that may not list this
// node yet, or lacks its pledge or the last request, and at a watch one whose manifest is old. It returns when to call it again.
func (r *rounds) tend(now clock.Instant, own *pledge.Pledge, watching bool) (due time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	due, begun := now.Mono+watchEvery, false
	for _, h := range r.holders {
		lacks := !h.current || h.outdated(own)
		behind := lacks || h.owes && len(r.tickets) == 0
		if !behind {
			h.retry = 0
		} else if !lacks {
			h.retry = max(h.retry, quorumTime)
		}
		urgent := behind && now.Mono >= h.sentAt+h.retry
		if urgent || watching && !behind && !h.owes {
			if begun = begun || r.begin(now) == nil; !begun {
				return now.Mono + retryMost
			}
			if urgent || h.base != r.manifest && (!h.base.SameFolds(r.manifest.Head) || now.Mono >= h.sentAt+refreshAfter) {
				r.send(now, h)
				h.retry = min(max(2*h.retry, retryFirst), watchEvery)
			}
		}
		if behind {
			due = min(due, h.sentAt+h.retry)
		}
	}
	if begun && len(r.tickets) > 0 {
		r.tickets[0].wake()
	}
	return due
}

// unheld reports whether no read quorum is yet able to list this node, with a manifest that has the pledge.
func (r *rounds) unheld(own *pledge.Pledge) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := 0
	for _, h := range r.holders {
		if h.current && !h.outdated(own) && h.stored >= h.pledgedIn {
			held++
		}
	}
	return held < pledge.ReadQuorum(len(own.Witnesses))
}
