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
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
	"tidewater/internal/storage/store"
)

// renewEvery is how often a mirror asks each witness.
const renewEvery = time.Second

// Inquirer is a mirror's side of the witnesses' protocol. It keeps asking the node's witnesses for its last write and
// pledge. A read quorum that know of nothing that the disk lacks give it a lease (released_lease.go).
//
// They also check a disk whose node is away. Under the pledge manifest, a write quorum of witnesses stored each
// acknowledged write within MirrorTime of the mirror. So rules.MergeWait after the mirror starts, any read quorum knows of
// every such write that an earlier process of the mirror had.
//
// A node may stop while it changes its pledge. Under manifest, a read quorum of the old witnesses give the lease as long as they
// say that the handover has not ended. Otherwise it takes a mirror that knows the pending pledge, and a read quorum of both sets.
//
// An Inquirer is safe for concurrent use.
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
	// pledge and next are the replica's, and standings has an entry for each witness of either.
	pledge, next *pledge.Pledge
	standings    []standing
	asked        []sentInquiry // those of the last rules.LeaseTime
	due          time.Duration
	retry        time.Duration // the last wait for a lease, which doubles
}

// sentInquiry is one round of inquiries. Those that ask for a lease name themselves by nonce, and the others by nonce+1.
type sentInquiry struct {
	nonce uint64
	at    clock.Instant
}

// standing is what one witness has told a mirror.
type standing struct {
	id wire.NodeID
	// leasedAt is when the inquiry was sent that gave the latest lease, or nil. inForceAt is the same for the latest that
	// also showed the committed pledge to be still in force.
	leasedAt, inForceAt *clock.Instant
	// ahead says that it last knew of something that the disk lacks. It is then asked for no lease, which would only delay writes.
	ahead bool
}

// Grant is what the witnesses allow a process of a mirror.
type Grant struct {
	// Pledge is the number of the newest pledge for which the lease holds, or zero if there has been none.
	// Committed is that of the oldest, and is lower only while the node changes its pledge.
	Pledge, Committed uint64
	from              clock.Instant
	// Checked says that the disk holds every acknowledged write, as long as that pledge is vouched for.
	Checked bool
	// Outdated says that too many witnesses know of something that the disk lacks.
	Outdated bool
}

// Leased reports whether the process may answer a search now, if its disk was current.
func (g *Grant) Leased(now clock.Instant) bool {
	return g.Pledge != 0 && now.Age(g.from) < rules.LeaseTime-rules.LeaseMargin
}

// NewInquirer begins the check of a store that has just been opened, for the mirror with this name. Process is odd, and
// names the mirror's process to its node too.
func NewInquirer(now clock.Instant, net wire.Net, name pledge.MirrorName, process uint64, random *rand.Rand) *Inquirer {
	q := &Inquirer{net: net, name: name, process: process, rand: random, checkFrom: now.Mono + rules.MergeWait}
	q.grant.Store(new(Grant))
	return q
}

// Grant returns the latest grant.
func (q *Inquirer) Grant() *Grant { return q.grant.Load() }

// Tick asks the witnesses if that is due, and returns the time until it is due again. It is also due when the replica
// has changed. InStep says that the node is shipping its writes to this process.
func (q *Inquirer) Tick(now clock.Instant, owner wire.NodeID, r *Replica, rosterVersion uint64, inStep bool) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !r.Names(q.name) {
		return time.Hour
	}
	if q.pledge == nil || q.pledge.Number != r.pledge.Number || (q.next == nil) != (r.next == nil) || q.owner != owner {
		q.owner, q.pledge, q.next, q.standings, q.asked, q.due, q.retry = owner, r.pledge, r.next, nil, nil, 0, 0
		for _, id := range slices.Concat(q.pledge.Witnesses, q.newest().Witnesses) {
			if q.standing(id) == nil {
				q.standings = append(q.standings, standing{id: id})
			}
		}
	}
	if now.Mono >= q.due {
		next := sentInquiry{q.rand.Uint64() &^ 1, now}
		q.asked = append(slices.DeleteFunc(q.asked, func(s sentInquiry) bool { return now.Age(s.at) >= rules.LeaseTime }), next)
		for _, s := range q.standings {
			m := message{kind: inquiry, about: owner, asker: next.nonce, nonce: q.process, roster: rosterVersion}
			if s.ahead && !inStep {
				m.asker, m.nonce = next.nonce+1, 0
			}
			q.net.Send(s.id.FirstMachine(), wire.ForWitness, m.encode())
		}
		if q.due = now.Mono + renewEvery; !inStep || q.Grant().Leased(now) {
			q.retry = 0
		} else {
			q.retry = min(max(2*q.retry, retryFirst), renewEvery)
			q.due = now.Mono + q.retry
		}
	}
	return q.due - now.Mono
}

// Receive takes a testimony. No one witness decides anything, so no signature needs a check. Reached is the sequence of
// the mirror's store. It returns any steps of the roster that the witness has sent, which the node cannot while it is away.
func (q *Inquirer) Receive(from wire.MachineID, body []byte, r *Replica, log *store.Store, reached uint64) (steps [][]byte, err error) {
	m, err := decode(body)
	if errors.Is(err, wire.ErrUnsupported) {
		return nil, nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	at := slices.IndexFunc(q.asked, func(s sentInquiry) bool { return s.nonce == m.asker&^1 })
	if err != nil || m.kind != testimony || at < 0 || m.about != q.owner || !from.IsFirst() || q.standing(from.Member()) == nil {
		return nil, err
	}
	s, h, sent := q.standing(from.Member()), m.stamps[header], q.asked[at]
	inForce := h.Major <= q.pledge.Number || m.joint && h.Major == q.pledge.Number+1 && q.pledge.Kind == pledge.Manifest
	pending := q.next != nil && h.Major == q.next.Number && h.Tag|1 == digest(q.next)
	s.ahead = !inForce && !pending || !r.lineage.explainsWith(log, m.stamps[progress].position(), reached)
	if !s.ahead && !m.doubt && h.exists() && m.asker == sent.nonce {
		if s.leasedAt = later(s.leasedAt, &sent.at); inForce {
			s.inForceAt = later(s.inForceAt, &sent.at)
		}
	}
	q.tally()
	return m.steps, nil
}

func (q *Inquirer) newest() *pledge.Pledge { return cmp.Or(q.next, q.pledge) }

func (q *Inquirer) standing(id wire.NodeID) *standing {
	if i := slices.IndexFunc(q.standings, func(s standing) bool { return s.id == id }); i >= 0 {
		return &q.standings[i]
	}
	return nil
}

// quorumSince returns the latest moment that a read quorum of a pledge's witnesses have reached, or nil.
func (q *Inquirer) quorumSince(p *pledge.Pledge, moment func(*standing) *clock.Instant) *clock.Instant {
	var moments []*clock.Instant
	for _, id := range p.Witnesses {
		if at := moment(q.standing(id)); at != nil {
			moments = append(moments, at)
		}
	}
	quorum := rules.ReadQuorum(len(p.Witnesses))
	if len(moments) < quorum {
		return nil
	}
	slices.SortFunc(moments, func(a, b *clock.Instant) int { return cmp.Compare(b.Mono, a.Mono) })
	return moments[quorum-1]
}

// tally publishes the grant that the standings give.
func (q *Inquirer) tally() {
	grant, level := *q.Grant(), 0
	for _, id := range q.pledge.Witnesses {
		if !q.standing(id).ahead {
			level++
		}
	}
	grant.Outdated = level < rules.ReadQuorum(len(q.pledge.Witnesses))

	leased := func(s *standing) *clock.Instant { return s.leasedAt }
	from := q.quorumSince(q.pledge, func(s *standing) *clock.Instant { return s.inForceAt })
	if old, next := q.quorumSince(q.pledge, leased), q.quorumSince(q.newest(), leased); old != nil && next != nil {
		if next.Mono < old.Mono {
			old = next
		}
		from = later(from, old)
	}
	if from != nil {
		grant.Pledge, grant.Committed, grant.from = q.newest().Number, q.pledge.Number, *from
		grant.Checked = q.pledge.Kind == pledge.Manifest && q.newest().Kind == pledge.Manifest && grant.from.Mono >= q.checkFrom
	}
	q.grant.Store(&grant)
}
