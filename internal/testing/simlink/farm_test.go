package simlink

import (
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/testing/links"
	"tidewater/internal/testing/lockstep"
	"tidewater/internal/testing/netsim"
	"tidewater/internal/transport/link"
)

// perServer is how many processes share a server of a farm.
const perServer = 20

// farm is a mirrored alliance on servers in three sites, with the traffic that journal/full-size.md measured. Server 0 is watched.
// To save time, messages between two others are left out, and so are their links, but for those of gossip.
type farm struct {
	*lockstep.Engine
	network *netsim.Network
	watched *netsim.Tunnel
	chain   *roster.Chain
	members int
	tenants []*tenant // the nodes, and then their mirrors
	// starved says that the watched server's processes stand still for half of the time, in spells of halt.
	starved bool
	halt    time.Duration
}

// tenant is a process that makes searches, writes and gossip of the real sizes, and no more of them when they fail but for one hedge.
type tenant struct {
	*link.Core
	farm          *farm
	server        int
	port          uint16
	key           ed25519.PrivateKey
	ended, paused bool // a paused one never wakes
	sockets       Sockets
	random        *rand.Rand
	friends       []*tenant // its neighbours in gossip, then its witnesses, and then the keepers of its layers
	requests      uint64
	open          map[uint64]bool // the asks that have had no answer

	asked, answered int // asks, and those that were answered by the deadline
}

func newFarm(t *testing.T, members int, seed uint64) *farm {
	servers, random := 2*members/perServer, rand.New(rand.NewPCG(seed, 0))
	profile, _ := links.Parse("sites")
	lines := profile.World(seed, random.Perm(servers))
	f := &farm{Engine: lockstep.New(len(lines.Machines), lines.LeastDelay()), members: members, halt: 100 * time.Millisecond}
	f.network = netsim.New(lines, func(server int) netsim.Timeline { return &f.Timelines[server] })
	f.watched = &f.network.Hosts[0].Tunnel
	serverOf := func(i int) int { return (i + i/members) % servers }
	addrs := make([]string, 2*members)
	for i := range addrs {
		addrs[i] = netip.AddrPortFrom(links.Addr(serverOf(i)), uint16(Port+i/servers)).String()
	}
	a := rostertest.NewAt(addrs[:members], seed)
	keys := a.Keys
	for i := range members {
		archive := a.Roster.Members[i].Archive
		keys = append(keys, a.MirrorKey(archive, 0))
		a.Step(roster.Step{Action: roster.SetMirror, Archive: archive, Key: rostertest.Public(keys[members+i]), Addr: addrs[members+i]})
	}
	f.chain = a.Chain(vfs.NewMem())
	for i, key := range keys {
		p := &tenant{farm: f, server: serverOf(i), port: uint16(Port + i/servers), key: key, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		p.start(t)
		f.tenants = append(f.tenants, p)
	}
	for _, p := range f.tenants {
		for range 44 {
			p.friends = append(p.friends, p.anyNode())
		}
		for _, neighbour := range p.friends[:6] {
			p.Connect(neighbour.Self())
		}
		if p.server == 0 {
			p.Start()
		}
	}
	return f
}

func (p *tenant) start(t *testing.T) {
	p.sockets.openAt(p.port, &p.farm.network.Hosts[p.server], p, rostertest.Public(p.key))
	node := link.Node{Key: p.key, Chain: p.farm.chain, Log: slog.New(slog.DiscardHandler), Handle: p.handle, LinkDown: func(wire.MachineID) {}}
	core, err := link.New(link.Config{Node: node, Host: host{&p.sockets}, Port: port{p.sockets.kernel}, Random: rand.New(rand.NewPCG(p.random.Uint64(), 0))})
	if err != nil {
		t.Fatal(err)
	}
	p.Core, p.sockets.Links, p.open = core, core, map[uint64]bool{}
}

// powerOff ends the watched server's processes without a word.
func (f *farm) powerOff() {
	f.network.Hosts[0].PowerOff()
	for _, p := range f.tenants {
		p.ended = p.server == 0
	}
}

func (f *farm) powerOn(t *testing.T) {
	for i, old := range f.tenants {
		if old.ended {
			p := &tenant{farm: f, port: old.port, key: old.key, random: old.random, friends: old.friends}
			p.start(t)
			p.Start()
			p.work()
			f.tenants[i] = p
		}
	}
}

func (p *tenant) Now() time.Duration { return p.farm.Timelines[p.server].Now() }

func (p *tenant) At(at time.Duration, e netsim.Event) {
	if halt := p.farm.halt; p.server == 0 && p.farm.starved {
		at = max(at, at.Truncate(2*halt)+halt)
	}
	p.farm.Timelines[p.server].At(at, lockstep.Func(func() {
		if !p.ended && !p.paused {
			e.Fire()
		}
	}))
}

func (p *tenant) anyNode() *tenant { return p.farm.tenants[p.random.IntN(p.farm.members)] }

// often calls do at random, so many times a second.
func (p *tenant) often(rate float64, do func()) {
	p.At(p.Now()+time.Duration(p.random.ExpFloat64()/rate*float64(time.Second)), lockstep.Func(func() {
		do()
		p.often(rate, do)
	}))
}

var filler [33_000]byte

// work begins the traffic. A mirror only gossips and answers.
func (p *tenant) work() {
	oneOf := func(some []*tenant) *tenant { return some[p.random.IntN(len(some))] }
	if p.often(12, func() { p.send(oneOf(p.friends[:6]), wire.ForGossip, 2700) }); !p.Self().IsFirst() {
		return
	}
	p.often(14, func() { p.request(oneOf(p.friends[6:12]), wire.ForRegister, 3*time.Second, 2300, 160) })
	p.often(7, func() { p.send(oneOf(p.friends[12:]), wire.ForLayer, 6500) })
	p.often(1, func() { p.send(p.anyNode(), wire.ForRelease, 60) })
	p.often(2, p.search)
}

func (p *tenant) search() {
	for probes := 0; probes < 4; {
		if keeper := p.anyNode(); keeper.server%3 == p.server%3 {
			p.request(keeper, wire.ForProbe, deadline, 340, len(filler))
			probes++
		}
	}
	width := 20
	if p.random.IntN(10) == 0 {
		width = 290
	}
	for _, member := range p.random.Perm(p.farm.members)[:width*p.farm.members/1000] {
		first, second := p.farm.tenants[member], p.farm.tenants[p.farm.members+member]
		if p.random.IntN(2) == 0 {
			first, second = second, first
		}
		id := p.request(first, wire.ForAsk, deadline, 180, 560)
		p.At(p.Now()+deadline/3, lockstep.Func(func() {
			if _, open := p.open[id]; open {
				p.request(second, wire.ForAsk, deadline*2/3, 180, 560)
			}
		}))
	}
}

func (p *tenant) crosses(to *tenant) bool { return (p.server == 0) != (to.server == 0) }

func (p *tenant) send(to *tenant, purpose wire.Purpose, size int) {
	if p.crosses(to) {
		p.Send(to.Self(), purpose, filler[:size])
	}
}

// request returns its ID, which its body begins with. The size of the reply follows.
func (p *tenant) request(to *tenant, purpose wire.Purpose, within time.Duration, size, reply int) uint64 {
	if !p.crosses(to) {
		return 0
	}
	if p.requests++; purpose == wire.ForAsk && !to.paused {
		p.await(p.requests)
	}
	body := make([]byte, size)
	binary.LittleEndian.PutUint64(body, p.requests)
	binary.LittleEndian.PutUint64(body[8:], uint64(reply))
	p.Request(wire.Request{To: to.Self(), Purpose: purpose, ID: p.requests, Within: within}, body)
	return p.requests
}

func (p *tenant) handle(from wire.ReturnAddress, kind wire.Kind, body []byte) {
	id, size := binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint64(body[8:])
	if size > 0 {
		purpose, reply := wire.ForAsk, make([]byte, size)
		if copy(reply, body[:8]); kind == wire.Register {
			purpose = wire.ForRegister
		}
		p.Reply(from, purpose, reply)
	} else {
		delete(p.open, id)
	}
}

// await counts an ask at its deadline.
func (p *tenant) await(id uint64) {
	p.open[id] = true
	p.At(p.Now()+deadline, lockstep.Func(func() {
		if p.asked++; !p.open[id] {
			p.answered++
		}
		delete(p.open, id)
	}))
}
