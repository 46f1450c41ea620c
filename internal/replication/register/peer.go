package register

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/rules"
)

// peer is what a machine knows of one witness, or of the other machine.
type peer struct {
	key Key
	// former says that no setup names the witness any more.
	former bool

	// These are from its latest Report.
	process       uint64
	heard         reply
	holds         Position
	promised      uint64
	quiet, ripeIn time.Duration
	flags         Flags
	holder        uint64
	room          int

	sentAt    time.Duration
	owes      bool // a Report is outstanding, and the wait for it began at owedSince
	owedSince time.Duration
	usual     time.Duration // how long it takes to answer, smoothed
	least     time.Duration // the shortest time that it has taken, or zero
	retry     time.Duration // how much longer than that the next repeat waits

	grants [2]grants
	owed   owed
	// unsure says that it was Forgetful at its last grant. Requests from leasesFrom on have asked for a lease.
	unsure     bool
	leasesFrom time.Duration

	subject
}

// subject is the part of a peer that lasts for one claim or reign.
type subject struct {
	promise, receipt reply
	claimSent        bool

	// sentTail is the last that it was sent, first at tailAt. stored says that it has confirmed that very message, or a later one.
	sentTail *Tail
	tailAt   time.Duration
	stored   bool
	// next is the first entry that it has not been sent. lacked is the last that it asked for, at repairedAt.
	next, lacked uint64
	repairedAt   time.Duration
	transits     []transit // oldest first
	rate         int       // the bytes a second at which the last of them arrived, if the line was thin
	// ripeAt is when it was first heard to abstain and be ripe, or zero. nonceSent says that it has since been sent its nonce.
	ripeAt    time.Duration
	nonceSent bool
	yieldSent bool
	wholeSent bool // see Rider.Whole
	// ripeBefore is what ripeAt was when the claim began.
	ripeBefore time.Duration
}

// reply is what is kept of a Report. The zero value is none.
type reply struct {
	asked    clock.Instant
	cameAt   time.Duration
	standing Standing
	holds    Position
	leases   []Lease
}

func (r *reply) exists() bool { return r.standing != Refusing }

func (r *reply) age(now clock.Instant) time.Duration { return ageOf(now, r.asked) }

func (r *reply) took() time.Duration { return r.cameAt - r.asked.Mono }

// fresh reports whether the reply still counts toward a quorum.
func (r *reply) fresh(now clock.Instant) bool { return r.exists() && r.age(now) < rules.ReplyTime }

func ageOf(now, at clock.Instant) time.Duration {
	if at == (clock.Instant{}) {
		return never
	}
	return now.Age(at)
}

func (p *peer) overdueAt() time.Duration { return p.owedSince + 2*p.usual + overdueSlack }

func (p *peer) late(now clock.Instant) bool { return p.owes && now.Mono >= p.overdueAt() }

// prompt reports whether its last Report took about as long as its quickest, and none has been outstanding for longer.
func (p *peer) prompt(now clock.Instant) bool {
	limit := 2*p.least + retryLeast
	return p.heard.fresh(now) && p.heard.took() <= limit && (!p.owes || now.Mono < p.owedSince+limit)
}

func (p *peer) retryAt() time.Duration { return p.sentAt + p.usual + max(p.retry, retryLeast) }

func (m *Machine) eachPeer(do func(*peer)) {
	for _, p := range m.witnesses {
		do(p)
	}
	do(&m.other)
}
