package witness

import (
	"cmp"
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
// EraName and seq.
func (r *Replica) Holds(name, seq, reached uint64) bool {
	return r.lineage.holds(name, seq, reached)
}

const (
	// renewEvery is how often a mirror asks each witness.
	renewEvery = time.Second
	// leaseMargin allows for clocks that run at different rates.
	leaseMargin = leaseTime / 32
)

// Inquirer is a mirror's side of the witnesses' protocol. It keeps asking the node's witnesses for its last write and
// pledge. A read quorum that know of nothing that the disk lacks give it a lease (lease.go).
//
// They also check a disk whose node is away. Under the pledge manifest, a write quorum of witnesses stored each
// acknowledged write within MirrorTime of the mirror. So mergeWait after the mirror starts, any read quorum knows of
// every such write that an earlier process of the mirror had. An Inquirer is safe for concurrent use.
type Inquirer struct {
	net     wire.Net
	name    pledge.MirrorName
	process uint64
	// checkFrom is when inquiries begin to count for the check.
	checkFrom time.Duration
	grant     atomic.Pointer[Grant]

	mu    sync.Mutex
	rand  *rand.Rand
	owner wire.NodeID
	// pledge is the one whose witnesses are asked, and standings has an entry for each of them.
	pledge    *pledge.Pledge
	standings []standing
	asked     []sentInquiry // those of the last leaseTime
	due       time.Duration
}

// sentInquiry is one round of inquiries. Those that ask for a lease name themselves by nonce, and the others by nonce+1.
type sentInquiry struct {
	nonce uint64
	at    clock.Instant
}

// standing is what one witness has told a mirror.
type standing struct {
	leased   bool
	leasedAt clock.Instant // when the inquiry was sent that gave the latest lease
	// ahead says that it last knew of something that the disk lacks. It is then asked for no lease, which would only delay writes.
	ahead bool
}

// Grant is what the witnesses allow a process of a mirror.
type Grant struct {
	// Pledge is the number of the pledge whose witnesses gave the lease, or zero if there has been none.
	Pledge uint64
	from   clock.Instant
	// Checked says that the disk holds every acknowledged write, as long as that pledge is vouched for.
	Checked bool
	// Outdated says that too many witnesses know of something that the disk lacks.
	Outdated bool
}

// Leased reports whether the process may answer a search now, if its disk was current.
func (g *Grant) Leased(now clock.Instant) bool {
	return g.Pledge != 0 && now.Age(g.from) < leaseTime-leaseMargin
}

// NewInquirer begins the check of a store that has just been opened, for the mirror with this name. Process is odd, and
// names the mirror's process to its node too.
func NewInquirer(now clock.Instant, net wire.Net, name pledge.MirrorName, process uint64, random *rand.Rand) *Inquirer {
	q := &Inquirer{net: net, name: name, process: process, rand: random, checkFrom: now.Mono + mergeWait}
	q.grant.Store(new(Grant))
	return q
}

// Grant returns the latest grant.
func (q *Inquirer) Grant() *Grant { return q.grant.Load() }

// Names reports whether the node's pledge names this mirror, and has witnesses to give it a lease.
func (r *Replica) Names(name pledge.MirrorName) bool {
	return r.pledge != nil && r.pledge.Mirror == name && len(r.pledge.Witnesses) > 0
}

// Tick asks the witnesses if that is due, and returns the time until it is due again. It is also due when the replica
// has changed. InStep says that the node is shipping its writes to this process.
func (q *Inquirer) Tick(now clock.Instant, owner wire.NodeID, r *Replica, inStep bool) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !r.Names(q.name) {
		return renewEvery
	}
	if q.pledge == nil || q.pledge.Number != r.pledge.Number || q.owner != owner {
		q.owner, q.pledge, q.standings, q.asked, q.due = owner, r.pledge, make([]standing, len(r.pledge.Witnesses)), nil, 0
	}
	if now.Mono >= q.due {
		next := sentInquiry{q.rand.Uint64() &^ 1, now}
		q.asked = append(slices.DeleteFunc(q.asked, func(s sentInquiry) bool { return now.Age(s.at) >= leaseTime }), next)
		for i, id := range q.pledge.Witnesses {
			m := message{kind: inquiry, about: owner, asker: next.nonce, nonce: q.process}
			if q.standings[i].ahead && !inStep {
				m.asker, m.nonce = next.nonce+1, 0
			}
			q.net.Send(id, wire.Witness, m.encode())
		}
		if q.due = now.Mono + renewEvery; inStep && !q.Grant().Leased(now) {
			q.due = now.Mono + retryFirst
		}
	}
	return q.due - now.Mono
}

// Receive takes a testimony. No one witness decides anything, so no signature needs a check. Reached is the sequence of
// the mirror's store.
func (q *Inquirer) Receive(from wire.NodeID, body []byte, r *Replica, reached uint64) error {
	m, err := decode(body)
	if errors.Is(err, wire.ErrUnsupported) {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	at := slices.IndexFunc(q.asked, func(s sentInquiry) bool { return s.nonce == m.asker&^1 })
	if err != nil || m.kind != testimony || at < 0 || m.about != q.owner || !slices.Contains(q.pledge.Witnesses, from) {
		return err
	}
	s, h, sent := &q.standings[slices.Index(q.pledge.Witnesses, from)], m.stamps[header], q.asked[at]
	s.ahead = h.Major > q.pledge.Number || !r.lineage.explains(m.stamps[progress].position(), reached)
	if !s.ahead && !m.doubt && h.exists() && m.asker == sent.nonce && (!s.leased || sent.at.Mono > s.leasedAt.Mono) {
		s.leased, s.leasedAt = true, sent.at
	}
	q.tally()
	return nil
}

// tally publishes the grant that the standings give.
func (q *Inquirer) tally() {
	var leased []clock.Instant
	grant, ahead, quorum := *q.Grant(), 0, pledge.ReadQuorum(len(q.standings))
	for _, s := range q.standings {
		if s.leased {
			leased = append(leased, s.leasedAt)
		}
		if s.ahead {
			ahead++
		}
	}
	if grant.Outdated = len(q.standings)-ahead < quorum; len(leased) >= quorum {
		slices.SortFunc(leased, func(a, b clock.Instant) int { return cmp.Compare(b.Mono, a.Mono) })
		grant.Pledge, grant.from = q.pledge.Number, leased[quorum-1]
		grant.Checked = q.pledge.Kind == pledge.Manifest && grant.from.Mono >= q.checkFrom
	}
	q.grant.Store(&grant)
}
