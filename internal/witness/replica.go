package witness

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/pledge"
	"tidewater/internal/vfs"
	"tidewater/internal/wire"
)

// MirrorTime is how soon after its mirror a write quorum of witnesses must store a write. Otherwise the mirror is asked again.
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

// Holds reports whether a mirror whose store has reached some batch holds the write that was acknowledged with this incarnation and sequence.
func (r *Replica) Holds(incarnation, seq, reached uint64) bool {
	_, end, ok := r.lineage.find(incarnation, reached)
	return ok && seq <= end
}

// Inquirer checks a mirror's disk while its node is away. Under the pledge manifest, a write quorum of witnesses stored each
// acknowledged write within quorumTime of the mirror. So after mergeWait, a read quorum of them know of every one that
// an earlier process of the mirror had. It is safe for concurrent use.
type Inquirer struct {
	net  wire.Net
	name pledge.MirrorName

	mu      sync.Mutex
	rand    *rand.Rand
	due     time.Duration
	askedAt clock.Instant
	nonce   uint64 // names the latest inquiry
	owner   wire.NodeID
	replica *Replica
	reached uint64
	agreed  []wire.NodeID
	passed  *pledge.Pledge
}

// NewInquirer begins the check of a store that has just been opened, for the mirror with this name.
func NewInquirer(now clock.Instant, net wire.Net, name pledge.MirrorName, random *rand.Rand) *Inquirer {
	return &Inquirer{net: net, name: name, rand: random, due: now.Mono + mergeWait}
}

// Passed returns nil until the check has passed. The disk then holds every acknowledged write, as long as this pledge is vouched for.
func (q *Inquirer) Passed() *pledge.Pledge {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.passed
}

// Tick asks the witnesses if that is due, and returns the time until it is again. The store has reached some batch.
func (q *Inquirer) Tick(now clock.Instant, owner wire.NodeID, r *Replica, reached uint64) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.passed != nil || r.pledge == nil || r.pledge.Kind != pledge.Manifest || r.pledge.Mirror != q.name {
		return time.Hour
	}
	if now.Mono >= q.due {
		q.due, q.askedAt, q.nonce = now.Mono+quorumTime, now, q.rand.Uint64()|1
		q.owner, q.replica, q.reached, q.agreed = owner, r, reached, nil
		for _, id := range r.pledge.Witnesses {
			q.net.Send(id, wire.Witness, (&message{kind: inquiry, about: owner, asker: q.nonce}).encode())
		}
	}
	return q.due - now.Mono
}

// Receive takes a testimony. A witness that knows of a later pledge or write just does not count, so no signature needs a check.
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
	if m.doubt || !h.exists() || h.Major > p.Number || !q.replica.lineage.explains(m.stamps[progress].position(), q.reached) {
		return nil
	}
	if slices.Contains(p.Witnesses, from) && !slices.Contains(q.agreed, from) {
		q.agreed = append(q.agreed, from)
	}
	if len(q.agreed) >= pledge.ReadQuorum(len(p.Witnesses)) {
		q.passed = p
	}
	return nil
}
