package links

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	ms   = time.Millisecond
	mbit = 1e6 / 8 // bytes a second
)

// kind is a way to place machines. journal/test-network.md has the sources of the figures.
type kind interface {
	// node returns the machine of a member that has a share of the others above it in size.
	node(r *rand.Rand, number int, larger float64) Machine
	mirror(r *rand.Rand, node *Machine) Machine
	// backbone returns the round trip between two machines, less their access lines. A pair's detour is from 0 to 1.
	backbone(a, b *Machine, detour float64) time.Duration
	// nearest is the least that backbone returns.
	nearest() time.Duration
}

var kinds = map[string]kind{"profile": regional{}, "thin": thin{}, "sites": sites(3), "near": sites(1)}

// Class is a kind of access line.
type Class uint8

// The classes. Only the profile has more than the first.
const (
	Plain Class = iota
	University
	Office
	Poor
	Starlink
	Geostationary
	Classes // how many there are
)

func (c Class) String() string {
	return [...]string{"plain", "university", "office", "poor", "starlink", "geostationary"}[c]
}

// MarshalText gives its name.
func (c Class) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// regional is the profile.
type regional struct{}

// lines has each class's machine, and the share of them that cannot be dialled. Half of a line's loss comes in bursts,
// which on Starlink are its handovers.
var lines = [Classes]struct {
	Machine
	closed float64
}{
	University:    {Machine{Down: 1000 * mbit, Up: 1000 * mbit, Access: 2 * ms, Buffer: 100 * ms, Loss: .00005, BurstLoss: .00005, Cores: 8}, .1},
	Office:        {Machine{Down: 100 * mbit, Up: 50 * mbit, Access: 10 * ms, Buffer: 100 * ms, Loss: .001, BurstLoss: .001, Cores: 2}, .5},
	Poor:          {Machine{Down: 15 * mbit, Up: 3 * mbit, Access: 40 * ms, Buffer: 260 * ms, Loss: .005, BurstLoss: .005, Cores: 2}, .9},
	Starlink:      {Machine{Down: 100 * mbit, Up: 10 * mbit, Access: 50 * ms, Buffer: 100 * ms, Loss: .0075, Handovers: true, Cores: 2}, .9},
	Geostationary: {Machine{Down: 2 * mbit, Up: .25 * mbit, Access: 600 * ms, Buffer: 600 * ms, Loss: .005, BurstLoss: .005, Cores: 2}, 1},
}

// The regions are US East, US West, Europe, Japan, Singapore, Australia, Brazil and South Africa.
var (
	regionShares = []float64{.2, .1, .3, .1, .1, .07, .07, .06}
	regionTrips  = [8][8]float64{ // in milliseconds, above the diagonal
		{20, 74, 87, 171, 237, 203, 120, 220}, {1: 20, 152, 110, 174, 147, 174, 277}, {2: 20, 238, 174, 270, 191, 171},
		{3: 20, 72, 103, 264, 248}, {4: 20, 96, 338, 181}, {5: 20, 298, 275}, {6: 20, 323}, {7: 20},
	}
)

// jitter is the mean of the time that a packet spends in the backbone's queues.
const jitter = 3 * ms

// node puts the largest 35% at universities, the next 40% in offices, and the rest on the other lines.
func (regional) node(r *rand.Rand, _ int, larger float64) Machine {
	region, class := draw(r, regionShares), Poor+Class(draw(r, []float64{13. / 25, 10. / 25, 2. / 25}))
	switch {
	case larger < .35:
		class = University
	case larger < .75:
		class = Office
	}
	m := onLine(class, region)
	if m.Health = drawHealth(r); r.Float64() < lines[class].closed {
		m.NAT = drawNAT(r, class)
	}
	return m
}

// mirror is at a university in the node's region. It can be dialled, or nobody would have chosen it.
func (regional) mirror(r *rand.Rand, node *Machine) Machine {
	m := onLine(University, node.Region)
	m.Health = drawHealth(r)
	return m
}

func onLine(class Class, region int) Machine {
	m := lines[class].Machine
	m.Class, m.Region, m.Jitter = class, region, jitter
	return m
}

func (regional) backbone(a, b *Machine, detour float64) time.Duration {
	return time.Duration(regionTrips[min(a.Region, b.Region)][max(a.Region, b.Region)] * (1 + .3*detour) * float64(ms))
}

func (regional) nearest() time.Duration { return 20 * ms }

// thin scatters machines around nine coasts, and gives all of them a home's line.
type thin struct{}

var (
	coastShares = []float64{.28, .15, .09, .15, .07, .08, .08, .05, .05}
	coasts      = []struct{ lat, lon, spread float64 }{
		{50, 5, 9}, {36, -77, 8}, {42, -123, 8}, {32, 127, 9}, {2, 108, 9}, {-33, 152, 10}, {-24, -52, 12}, {-20, 25, 12}, {16, 72, 9},
	}
)

func (t thin) node(r *rand.Rand, _ int, _ float64) Machine { return t.mirror(r, nil) }

func (thin) mirror(r *rand.Rand, _ *Machine) Machine {
	region := draw(r, coastShares)
	c, speed := coasts[region], r.Float64()
	lat, lon := (c.lat+c.spread*r.NormFloat64())*math.Pi/180, (c.lon+c.spread*r.NormFloat64())*math.Pi/180
	return Machine{
		Region: region, place: [3]float64{math.Cos(lat) * math.Cos(lon), math.Cos(lat) * math.Sin(lon), math.Sin(lat)},
		Up: 5 * mbit * math.Pow(4, speed), Down: 20 * mbit * math.Pow(5, speed), Buffer: 100 * ms, Jitter: jitter,
		Loss: .0005 * math.Pow(10, r.Float64()), Health: drawHealth(r), Cores: 2,
	}
}

// backbone is 10 ms next door, and 300 at the antipodes.
func (t thin) backbone(a, b *Machine, _ float64) time.Duration {
	cos := a.place[0]*b.place[0] + a.place[1]*b.place[1] + a.place[2]*b.place[2]
	return t.nearest() + time.Duration(math.Acos(max(-1, min(1, cos)))/math.Pi*float64(290*ms))
}

func (thin) nearest() time.Duration { return 10 * ms }

// sites deals the nodes to up to three data centres in turn, and puts each mirror in the one after its node's.
type sites int

func (s sites) node(_ *rand.Rand, number int, _ float64) Machine {
	return Machine{Region: number % int(s), Cores: 8}
}

func (s sites) mirror(r *rand.Rand, node *Machine) Machine { return s.node(r, node.Region+1, 0) }

func (sites) backbone(a, b *Machine, _ float64) time.Duration {
	return [3][3]time.Duration{{1, 80, 200}, {80, 1, 140}, {200, 140, 1}}[a.Region][b.Region] * ms
}

func (sites) nearest() time.Duration { return ms }

// draw returns an index with the chance that its share gives it.
func draw(r *rand.Rand, shares []float64) (i int) {
	for at := r.Float64(); i < len(shares)-1 && at >= shares[i]; i++ {
		at -= shares[i]
	}
	return i
}

func drawHealth(r *rand.Rand) Health {
	return Health(draw(r, []float64{Sound: .95, Slow: .03, Stalling: .02}))
}

// drawNAT makes so many symmetric that a hole can be punched between 70% of the pairs.
func drawNAT(r *rand.Rand, class Class) NAT {
	switch {
	case r.Float64() > math.Sqrt(.7):
		return Symmetric
	case class == University:
		return Firewall
	}
	return Cone
}
