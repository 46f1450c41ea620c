package witness

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/manifest"
)

// Courier is the register.Witnesses of either machine: it carries the register's requests, with the manifests that go with them.
// At a node it is also the Witness's Publisher, since the two take turns at signing. It is safe for concurrent use.
type Courier struct {
	Publisher
	net    wire.Net
	roster func() *roster.Roster

	mu       sync.Mutex
	standing pledge.Standing // as the Witness last set it
	// own is the pledge of the setup that the manifest names, and nil unless the register leads.
	own   *pledge.Pledge
	setup *register.Setup
	epoch uint64 // the last that the register has signed under

	manifest *manifest.Manifest // of the last Cover
	signedAt time.Duration
	sent     map[register.Key]delivery
	delta    sharedDelta
	holders  map[wire.NodeID]heldClaim
}

// heldClaim is what a witness's last Report said of the node's claim.
type heldClaim struct {
	name  uint64
	asked clock.Instant
}

// sharedDelta is the last delta that was made. Most witnesses of a round need the same.
type sharedDelta struct {
	from, to *manifest.Manifest
	bytes    []byte
}

// delivery is where the next delta for a witness starts: from have if that is set, and otherwise from base.
type delivery struct {
	base *manifest.Manifest
	have []byte
}

// NewCourier returns one that signs nothing until Cover or Start.
func NewCourier(publisher Publisher, net wire.Net, current func() *roster.Roster) *Courier {
	return &Courier{Publisher: publisher, net: net, roster: current, sent: map[register.Key]delivery{}, holders: map[wire.NodeID]heldClaim{}}
}

// SetStanding takes the Witness's part of the manifest.
func (c *Courier) SetStanding(s pledge.Standing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.standing = s
	c.showLocked()
}

func (c *Courier) showLocked() {
	s := c.standing
	if c.own != nil {
		s.Own = c.own
	}
	c.Publisher.SetStanding(s)
}

// Cover is as for register.Witnesses.
func (c *Courier) Cover(now clock.Instant, epoch uint64, s *register.Setup) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if starts := c.own == nil; c.setup != s {
		c.own, c.setup = pairedPledge(s.Number, idsOf(c.roster(), s.Named()), s.Second[:]), s
		if c.showLocked(); starts {
			c.epoch = epoch
			c.Start(epoch)
		}
	}
	c.signedAt = now.Mono
	c.manifest, err = c.Addendum(now)
	return err
}

// StandIn lets the publisher sign under the node's incarnation, or halts it if that is zero. It leaves the publisher alone
// once a register has taken that over, which the Witness learns only later.
func (c *Courier) StandIn(incarnation uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.own != nil:
	case incarnation > c.epoch:
		c.Start(incarnation)
	default:
		c.Halt()
	}
}

// idsOf is the reverse of keysOf: a witness that was removed gets an ID that nobody has.
func idsOf(r *roster.Roster, keys []register.Key) []wire.NodeID {
	const nobody = 1 << 29
	ids := make([]wire.NodeID, len(keys))
	for i := range keys {
		if m, ok := r.ByKey(keys[i][:]); ok {
			ids[i] = m.ID
		} else {
			ids[i] = wire.NodeID(nobody + i)
		}
	}
	slices.Sort(ids)
	return ids
}

// Outdated is as for register.Witnesses.
func (c *Courier) Outdated(now clock.Instant) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	next, err := c.Addendum(now)
	return err == nil && worthSending(c.roster(), c.manifest, next, now.Mono-c.signedAt)
}

// Resign is as for register.Witnesses.
func (c *Courier) Resign() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.own != nil {
		c.own, c.setup = nil, nil
		c.Halt()
		c.showLocked()
	}
	c.manifest, c.delta = nil, sharedDelta{}
	clear(c.sent)
}

// Send is as for register.Witnesses.
func (c *Courier) Send(to register.Key, m *register.Message) {
	r := c.roster()
	witness, member := r.ByKey(to[:])
	if !member {
		return
	}
	c.mu.Lock()
	if m.Whole {
		delete(c.sent, to)
	}
	if m.Kind == register.Append && c.manifest != nil {
		m.Head, m.Delta, c.sent[to] = c.manifest.Bytes(), c.deltaLocked(c.sent[to]), delivery{base: c.manifest}
	}
	c.mu.Unlock()
	request := wire.Request{To: witness.ID.FirstMachine(), Purpose: wire.ForAddendum}
	if m.Flags&register.Bare == 0 {
		m.Roster, request.Purpose, request.Within = r.Version(), wire.ForRegister, rules.ReplyTime
	}
	c.net.Request(request, m.Encode())
}

func (c *Courier) deltaLocked(last delivery) []byte {
	if last.have != nil || last.base == nil {
		return deltaFor(c.manifest, last.have)
	}
	if d := &c.delta; d.from != last.base || d.to != c.manifest {
		*d = sharedDelta{last.base, c.manifest, c.manifest.AppendSince(nil, last.base)}
	}
	return c.delta.bytes
}

// Path is as for register.Witnesses.
func (c *Courier) Path(to register.Key) wire.Path {
	if witness, member := c.roster().ByKey(to[:]); member {
		return c.net.Path(witness.ID.FirstMachine())
	}
	return wire.Path{State: wire.Down}
}

// Spares is as for register.Witnesses.
func (c *Courier) Spares(archive register.Key, kept []register.Key) []register.Key {
	r := c.roster()
	owner, member := r.ByKey(archive[:])
	if !member {
		return nil
	}
	return keysOf(r, placement.Spares(r, owner.ID, idsOf(r, kept)))
}

// Deliver hands a witness's Report to the machine that asked for it.
func (c *Courier) Deliver(to *register.Machine, from wire.MachineID, m *register.Message) {
	r := c.roster()
	witness, known := r.Machine(from)
	if !known || m.Kind != register.Report {
		return
	}
	key := register.KeyOf(witness.Key)
	c.mu.Lock()
	if _, asked := c.sent[key]; asked && m.Have != nil {
		c.sent[key] = delivery{have: m.Have}
	}
	c.mu.Unlock()
	if asked, ok := to.HearWitness(key, m, r.Includes(m.Roster)); ok && m.Holder != 0 {
		c.mu.Lock()
		c.holders[from.Member()] = heldClaim{m.Holder, asked}
		c.mu.Unlock()
	}
}

// HeldAt returns when a witness was last asked, if it then held the node's claim with this name, and otherwise zero.
func (c *Courier) HeldAt(witness wire.NodeID, name uint64) clock.Instant {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held := c.holders[witness]; held.name == name {
		return held.asked
	}
	return clock.Instant{}
}

// deltaFor returns the delta that builds m from the parts listed in have or, failing that, from nothing.
func deltaFor(m *manifest.Manifest, have []byte) []byte {
	if have != nil {
		if delta, err := m.AppendDelta(nil, have); err == nil {
			return delta
		}
	}
	return m.AppendSince(nil, nil)
}

// refreshAfter is how long a witness may hold an earlier manifest with the same filters.
const refreshAfter = time.Minute

// worthSending reports whether a witness that was sent one manifest a while ago should have the next, though no write needs that.
func worthSending(r *roster.Roster, held, next *manifest.Manifest, age time.Duration) bool {
	return held != next && (!held.SameFolds(next) || next.DropsAName(held) || bringsStewards(r, held, next) || age >= refreshAfter)
}
