package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/wire"
)

const (
	// A witness is overdue, and another is asked as well, after twice its usual wait and overdueSlack.
	overdueSlack = 25 * time.Millisecond
	// refreshAfter is how long a witness that no round needs may hold an earlier manifest with the same filters.
	refreshAfter = time.Minute
	// returnTime is how long the first beat may take to reach every member, once a node has its lease again.
	returnTime = 10 * time.Second
)

// holder is the owner's record of the addenda that it has sent to one witness, and of the receipts. rounds.mu guards
// it.
type holder struct {
	id              wire.NodeID
	nonce           uint64        // names the witness's process
	echoedAt        time.Duration // when its last echo came
	doubted, unsure bool          // as that echo said
	// current is set once the witness has stored an addendum that repeats its nonce, and so may list this node.
	current bool

	// The next delta starts from have if that is set, and otherwise from base, the last manifest sent. have lists the
	// parts that the witness holds; it sent them at repairedAt, because it could not apply a delta.
	base       *manifest.Manifest
	have       []byte
	repairedAt time.Duration
	wholeTo    uint64 // the nonce of the last process that was sent a whole manifest

	sent      uint64 // the last round sent
	pledgedIn uint64 // the first round sent with the pledge that base has
	sentAt    time.Duration
	owes      bool // a receipt is outstanding; the wait for it began at owedSince
	owedSince time.Duration
	retry     time.Duration // from sentAt until tend asks again
	usual     time.Duration // how long it takes to answer, smoothed

	stored  uint64        // the latest round that it has stored
	askedAt clock.Instant // when the addendum was sent whose receipt last confirmed stored
	leases  leases        // all that its receipts have listed
}

func (h *holder) overdueAt() time.Duration { return h.owedSince + 2*h.usual + overdueSlack }

// hearEcho notes that the witness is running. What it lacks is sent at once if that process has only now been found to vote.
// One that goes on echoing and stores nothing, as it does for 10 s after a loss of power, is asked once in retryMost.
func (h *holder) hearEcho(c *contact) {
	same := h.nonce == c.last.nonce
	if h.retry = min(h.retry, retryMost); !same || h.doubted && !c.last.doubt || h.unsure && !c.last.unsure {
		h.retry = 0
	}
	h.nonce, h.echoedAt, h.current, h.doubted, h.unsure = c.last.nonce, c.heardAt, h.current && same, c.last.doubt, c.last.unsure
}

// holds reports whether the witness has stored this round or a later one, recently enough to count toward a quorum.
func (h *holder) holds(now clock.Instant, round uint64) bool {
	return h.stored >= round && now.Age(h.askedAt) < quorumTime
}

// outdated reports whether the witness has been sent no manifest, or one that lacks the committed pledge own. own may
// be nil.
func (h *holder) outdated(own *pledge.Pledge) bool {
	return h.base == nil || own != nil && (h.base.Standing.Own == nil || h.base.Standing.Own.Number != own.Number)
}

// has reports whether the witness could list this node with a manifest that has the pledge own.
func (h *holder) has(own *pledge.Pledge) bool {
	return h.current && !h.outdated(own) && h.stored >= h.pledgedIn
}

// smooth moves an average wait a quarter of the way to a sample. The sample is capped, so that one pause does not make
// a witness seem slow for long.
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
	r.w.cfg.Net.Request(wire.Request{To: h.id.FirstMachine(), Purpose: wire.ForAddendum}, m.encode())
	r.w.counts.addenda.Add(1)
	if h.base == nil && h.have == nil {
		h.wholeTo = h.nonce
	}
	if !h.owes {
		h.owes, h.owedSince = true, now.Mono
	}
	if h.outdated(r.manifest.Standing.Own) {
		h.pledgedIn = r.round
	}
	h.base, h.have, h.sent, h.sentAt = r.manifest, nil, r.round, now.Mono
}

// deltaFor returns the delta that builds m from the parts listed in have or, failing that, from base.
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

// tend sends the addenda that no write is waiting for, and returns when to call it again. A witness gets one at once,
// with backoff, if it is not current, lacks the committed pledge or has left an addendum unanswered. During a watch it
// also gets one if its manifest has other folds, a name that has been dropped or earlier stewards, or differs and was sent over refreshAfter ago.
//
// A node that has lost its lease may be listed, and an addendum ends that. So until its beats have had time to spread
// again, only a witness that lacks something gets one. One that owes the receipt for a pledge counts as such once the lease is back.
func (r *rounds) tend(now clock.Instant, own *pledge.Pledge, watching bool) (due time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	leased := r.w.hasLease(now)
	if !leased {
		r.quietUntil = now.Mono + returnTime
	}
	due, begun := now.Mono+watchEvery, false
	for _, h := range r.holders {
		lacks := !h.current || h.outdated(own) || leased && !h.has(own)
		if !lacks && now.Mono < r.quietUntil {
			continue
		}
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
			// A witness that has restarted may lack the delta's base, and its reply that says so may be lost.
			if !h.current && h.owes && h.retry > 0 && h.wholeTo != h.nonce {
				h.base = nil
			}
			if urgent || worthSending(r.w.cfg.Chain.Current(), h.base, r.manifest, now.Mono-h.sentAt) {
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

// worthSending reports whether a witness that was sent one manifest a while ago should have the next, though no write needs that.
func worthSending(r *roster.Roster, held, next *manifest.Manifest, age time.Duration) bool {
	return held != next && (!held.SameFolds(next) || next.DropsAName(held) || bringsStewards(r, held, next) || age >= refreshAfter)
}

// shown reports whether the witness's process that last echoed has stored a manifest with the pledge p.
func (r *rounds) shown(c *contact, p *pledge.Pledge) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.holder(c.id)
	return h != nil && h.nonce == c.last.nonce && h.has(p)
}

// unheld reports whether fewer than a read quorum of the witnesses could list this node with a manifest that has the
// pledge own.
func (r *rounds) unheld(own *pledge.Pledge) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := 0
	for _, h := range r.holders {
		if h.has(own) {
			held++
		}
	}
	return held < pledge.ReadQuorum(len(own.Witnesses))
}
