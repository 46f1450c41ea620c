package links

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"
)

// MTU is the largest packet, with its IP header.
const MTU = 1500

// Machine is one computer and its access line.
type Machine struct {
	Region int   `json:"region"`
	Class  Class `json:"class"`
	// Down and Up are in bytes a second, and zero for no limit. A packet that would wait longer than Buffer for either is dropped.
	Down   float64       `json:"down"`
	Up     float64       `json:"up"`
	Buffer time.Duration `json:"buffer_ns"`
	// Access is what the line adds to a round trip, and Jitter the mean that a packet from here takes beyond the least.
	Access time.Duration `json:"access_ns"`
	Jitter time.Duration `json:"jitter_ns"`
	// Loss is the share of packets that the line loses one by one, each way. BurstLoss is the share of the time in which it loses all.
	Loss      float64 `json:"loss"`
	BurstLoss float64 `json:"burst_loss"`
	// Handovers says that the line moves to another satellite every 15 s.
	Handovers bool   `json:"handovers"`
	NAT       NAT    `json:"nat"`
	Health    Health `json:"health"`
	Cores     int    `json:"cores"`
	// Stolen is the share of its time for which a Noisy machine halts, and Slower how many times as long work takes on any.
	Stolen float64 `json:"stolen,omitzero"`
	Slower float64 `json:"slower"`

	place [3]float64 // on the unit sphere, in a thin world
}

// World is the machines of one alliance.
type World struct {
	// Machines has each member's node, and then each one's mirror, whether that is used or not.
	Machines []Machine
	// From is when rates, losses and freezes begin. Before it there is only distance and NAT, so that an alliance can be set up quickly.
	From time.Duration

	kind    kind
	natIdle time.Duration
	seed    uint64
}

// Never is a From that does not come.
const Never = time.Duration(math.MaxInt64)

// The uses of a machine's random numbers. Each has a stream of its own, so that a change to one leaves the others as they were.
const (
	forPlace = iota
	forNAT
	forPackets
	forFreezes
	forPhase
	forBursts
	forDetours
	forNoise
	forHolds
)

// World places the members of an alliance. bySize has their numbers, from 0 up, with the largest archive first.
func (p Profile) World(seed uint64, bySize []int) *World {
	members := len(bySize)
	w := &World{Machines: make([]Machine, 2*members), kind: p.kind, natIdle: p.natIdle, seed: seed}
	for rank, number := range bySize {
		r := w.rand(number, forPlace)
		node := p.kind.node(r, number, float64(rank)/float64(members))
		mirror := p.kind.mirror(r, &node)
		if p.ashore && node.Class == Geostationary {
			node = onLine(University, node.Region)
		}
		if r := w.rand(number, forNAT); p.closed >= 0 {
			if node.NAT = Open; r.Float64() < p.closed {
				node.NAT = drawNAT(r, node.Class)
			}
		}
		if rank < p.fast && node.Up > 0 {
			node.Up, node.Down = max(node.Up, 100*mbit), max(node.Down, 100*mbit)
		}
		w.Machines[number], w.Machines[w.Mirror(number)] = p.changed(node), p.changed(mirror)
	}
	for number := range w.Machines {
		if m := &w.Machines[number]; p.noisy {
			m.Health, m.Stolen = Noisy, min(0.15*w.rand(number, forNoise).ExpFloat64(), 0.6)
		}
	}
	return w
}

func (p Profile) changed(m Machine) Machine {
	if m.Up, m.Down = m.Up/p.cut, m.Down/p.cut; p.unlimited {
		m.Up, m.Down = 0, 0
	}
	if m.Slower = p.slower; p.healthy {
		m.Health = Sound
	}
	if p.lossless {
		m.Loss, m.BurstLoss, m.Handovers = 0, 0, false
	}
	m.Loss += p.loss
	return m
}

// Mirror returns the machine of a member's mirror. That of its node has the member's own number.
func (w *World) Mirror(member int) int { return len(w.Machines)/2 + member }

// RoundTrip returns the least time from one machine to another and back.
func (w *World) RoundTrip(a, b int) time.Duration {
	x, y := &w.Machines[a], &w.Machines[b]
	return w.kind.backbone(x, y, w.uniform(min(a, b), forDetours, uint64(max(a, b)))) + x.Access + y.Access
}

// LeastDelay returns a time within which no packet gets from one machine to another.
func (w *World) LeastDelay() time.Duration {
	access := Never
	for i := range w.Machines {
		access = min(access, w.Machines[i].Access)
	}
	return w.kind.nearest()/2 + access
}

// Machines' own addresses are in 10.64.0.0/16. The second byte of a NAT's outside address is above that.
const ownNet, machinesPerByte = 64, 250

// Addr returns a machine's own address, which is the one in the roster.
func Addr(machine int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, ownNet, byte(machine / machinesPerByte), byte(machine%machinesPerByte + 1)})
}

// At returns the machine whose line an address leads to. Its Router decides whether a packet gets further.
func (w *World) At(addr netip.Addr) (machine int, ok bool) {
	if !addr.Is4() {
		return 0, false
	}
	b := addr.As4()
	machine = int(b[2])*machinesPerByte + int(b[3]) - 1
	return machine, b[0] == 10 && b[1] >= ownNet && b[3] >= 1 && b[3] <= machinesPerByte && machine < len(w.Machines)
}

func (w *World) rand(machine int, use uint64) *rand.Rand {
	return rand.New(rand.NewPCG(w.hash(machine, use, 0), w.hash(machine, use, 1)))
}

// uniform returns a number in [0, 1) that depends only on the seed and its arguments.
func (w *World) uniform(machine int, use, n uint64) float64 {
	return float64(w.hash(machine, use, n)>>11) / (1 << 53)
}

func (w *World) hash(machine int, use, n uint64) uint64 {
	return scramble(scramble(scramble(w.seed)+uint64(machine)<<8+use) + n)
}

// scramble is one step of SplitMix64.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
