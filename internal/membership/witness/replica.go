package witness

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/transport/wire"
)

// MirrorTime is the longest allowed from the mirror's storing a write to a write quorum of witnesses' storing it. After
// that the mirror is asked again.
const MirrorTime = quorumTime

// Replica is what a mirror knows from its copy of the node's state file.
type Replica struct {
	lineage lineage
	pledge  *pledge.Pledge // the committed one, if its content is known
}

// ReadReplica reads the state file in a mirror's data folder.
func ReadReplica(data vfs.FS) (*Replica, error) {
	s, err := loadState(data)
	r := &Replica{lineage: s.Lineage}
	if s.Own.p != nil && s.Own.p.Number >= s.TrustedFrom {
		r.pledge = s.Own.p
	}
	return r, err
}

// Holds reports whether a mirror whose store is at sequence reached holds the write that was acknowledged with this
// incarnation and seq.
func (r *Replica) Holds(incarnation, seq, reached uint64) bool {
	_, end, ok := r.lineage.find(incarnation, reached)
	return ok && seq <= end
}

// Inquirer checks that a mirror's disk is current while its node is away, by asking the node's witnesses for its last
// write.
//
// Under the pledge manifest, a write quorum of witnesses stored each acknowledged write within MirrorTime of the
// mirror. So mergeWait after the mirror starts, any read quorum knows of every such write that an earlier process of
// the mirror had. An Inquirer is safe for concurrent use.
type Inquirer struct {
	net      wire.Net
	name     pledge.MirrorName
	passed   atomic.Pointer[pledge.Pledge]
	outdated atomic.Bool

	mu      sync.Mutex
	rand    *rand.Rand
	due     time.Duration
	askedAt clock.Instant
	nonce   uint64 // names the latest inquiry
	owner   wire.NodeID
	replica *Replica
	reached uint64
	heard   []wire.NodeID // the witnesses that have answered the latest inquiry
	// agreed counts those of them that know of nothing that the disk lacks, and ahead those that know of a later write.
	agreed, ahead int
}

// NewInquirer begins the check of a store that has just been opened, for the mirror with this name.
func NewInquirer(now clock.Instant, net wire.Net, name pledge.MirrorName, random *rand.Rand) *Inquirer {
	return &Inquirer{net: net, name: name, rand: random, due: now.Mono + mergeWait}
}

// Passed returns nil until the check has passed. The disk then holds every acknowledged write, as long as this pledge is vouched for.
func (q *Inquirer) Passed() *pledge.Pledge { return q.passed.Load() }

// Outdated reports whether the witnesses know of a write that the disk lacks. A mirror that was
// current learns so that it has been dropped, or that a copy of its folder has taken its place.
func (q *Inquirer) Outdated() bool { return q.outdated.Load() }

// InStep clears Outdated. It is called when the node itself has confirmed that the mirror's disk is current.
func (q *Inquirer) InStep() { q.outdated.Store(false) }

// Tick asks the witnesses if that is due, and returns the time until it is due again. reached is the sequence of the
// mirror's store.
func (q *Inquirer) Tick(now clock.Instant, owner wire.NodeID, r *Replica, reached uint64) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if r.pledge == nil || r.pledge.Mirror != q.name {
		return quorumTime
	}
	if now.Mono >= q.due {
		q.due, q.askedAt, q.nonce = now.Mono+quorumTime, now, q.rand.Uint64()|1
		q.owner, q.replica, q.reached, q.heard, q.agreed, q.ahead = owner, r, reached, nil, 0, 0
		for _, id := range r.pledge.Witnesses {
			q.net.Send(id, wire.Witness, (&message{kind: inquiry, about: owner, asker: q.nonce}).encode())
		}
	}
	return q.due - now.Mono
}

// Receive takes a testimony. No one witness decides anything, so no signature needs a check.
func (q *Inquirer) Receive(now clock.Instant, from wire.NodeID, body []byte) error {
	m, err := decode(body)
	if errors.Is(err, wire.ErrUnsupported) {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if err != nil || m.kind != testimony || q.replica == nil || m.asker != q.nonce || m.about != q.owner || now.Age(q.askedAt) >= quorumTime {
		return err
	}
	p, h := q.replica.pledge, m.stamps[header]
	if !slices.Contains(p.Witnesses, from) || slices.Contains(q.heard, from) {
		return nil
	}
	q.heard = append(q.heard, from)
	switch {
	case !q.replica.lineage.explains(m.stamps[progress].position(), q.reached):
		// Only among six witnesses may one lie.
		if q.ahead++; q.ahead > 1 || len(p.Witnesses) < pledge.MaxWitnesses {
			q.outdated.Store(true)
		}
	case !m.doubt && h.exists() && h.Major <= p.Number && p.Kind == pledge.Manifest:
		if q.agreed++; q.agreed == pledge.ReadQuorum(len(p.Witnesses)) {
			q.passed.Store(p)
			q.outdated.Store(false)
		}
	}
	return nil
}
