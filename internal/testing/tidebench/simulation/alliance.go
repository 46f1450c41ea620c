// Package simulation runs a large alliance under load on simulated Internet links, in virtual time and on all cores.
//
// Every node and mirror is the real one from package core down: store, publisher, gossip, keepers, witnesses, planner,
// answerer and link logic. Their stores hold an abridged corpus, their packets cross package netsim, and their work takes
// the CPU time of package cost. The same seeds give the same run on any machine of one architecture.
package simulation

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
	"weak"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/links"
	"tidewater/internal/testing/lockstep"
	"tidewater/internal/testing/netsim"
	"tidewater/internal/testing/simlink"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/mix"
)

// Alliance is the machines of one simulation. Only one goroutine may use it. After an error it is of no further use.
type Alliance struct {
	corpus     *abridged.Corpus
	world      *links.World
	seed       uint64
	engine     *lockstep.Engine
	network    *netsim.Network
	keys       []ed25519.PrivateKey // by machine
	rosterFile []byte
	machines   []*machine // nil for a mirror that there is not
	versions   *versions
	layers     layers

	rand   *rand.Rand
	writer *mix.Writer
	writes []*write // all that were ever sent
}

// New founds an alliance, and takes the world over. Its machines start within the first second. A node on a
// geostationary line has a mirror in any case, since no search could wait for it.
func New(c *abridged.Corpus, w *links.World, mirrored bool, seed uint64) (*Alliance, error) {
	w.From = links.Never
	a := &Alliance{
		corpus: c, world: w, seed: seed, engine: lockstep.New(len(w.Machines), w.LeastDelay()),
		layers:   layers{stock: stock{}, opened: map[sending]weak.Pointer[tier.Layer]{}},
		machines: make([]*machine, len(w.Machines)), rand: rand.New(rand.NewPCG(seed, 0)), writer: c.Mix.Writer(0, 1),
	}
	a.network = netsim.New(w, func(machine int) netsim.Timeline { return &a.engine.Timelines[machine] })
	members := rostertest.New(len(c.Archives), seed)
	charter := roster.Charter{Name: "simulation", Stewards: members.Roster.Stewards, Founders: members.Founders()}
	a.keys = slices.Concat(members.Keys, members.Keys)
	for i := range charter.Founders {
		f, mirror := &charter.Founders[i], w.Mirror(i)
		f.Addr = simlink.Addr(i)
		if a.add(i, i); mirrored || w.Machines[i].Class == links.Geostationary {
			a.keys[mirror] = members.MirrorKey(f.Archive, 0)
			f.Mirror = roster.Mirror{Key: rostertest.Public(a.keys[mirror]), Addr: simlink.Addr(mirror)}
			a.add(mirror, i)
		}
	}
	entry, err := charter.Sign(members.Steward)
	a.rosterFile, a.versions = roster.EncodeFile(entry), newVersions(members.Roster)
	return a, err
}

func (a *Alliance) add(number, archive int) {
	m := &machine{alliance: a, number: number, archive: archive}
	m.cpu = cpu{timeline: &a.engine.Timelines[number], freezes: a.world.Freezes(number), cores: a.world.Machines[number].Cores, slower: a.world.Machines[number].Slower}
	m.after(time.Duration(a.rand.Int64N(int64(time.Second))), func() {
		if m.fail(m.start()); m.failure != nil {
			m.ended = true
		}
	})
	a.machines[number] = m
}

// running returns the nodes and mirrors that have not been stopped.
func (a *Alliance) running() []*machine {
	return slices.DeleteFunc(slices.Clone(a.machines), func(m *machine) bool { return m == nil || m.ended })
}

// step is how far the machines run between two looks at them all.
const step = 100 * time.Millisecond

// advance runs the machines for d. Before each step it calls prepare, unless that is nil, with the step's end.
func (a *Alliance) advance(ctx context.Context, d time.Duration, prepare func(until time.Duration)) error {
	for end := a.engine.Now() + d; a.engine.Now() < end; {
		next := min(step, end-a.engine.Now())
		if prepare != nil {
			prepare(a.engine.Now() + next)
		}
		a.engine.Advance(next)
		err := ctx.Err()
		for _, m := range a.machines {
			if m != nil {
				err = cmp.Or(err, m.failure)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Readiness is how far an alliance has come.
type Readiness struct {
	Seconds  float64 `json:"seconds"`
	Machines int     `json:"machines"`
	// Unready counts the nodes and mirrors that are not ready, by their reasons.
	Unready map[string]int `json:"unready"`
	// Unsynced counts the ready nodes that lack a manifest, or a layer that they mean to keep.
	Unsynced int `json:"unsynced"`
}

func (r Readiness) unready() (n int) {
	for _, machines := range r.Unready {
		n += machines
	}
	return n
}

func (r Readiness) String() string {
	text := fmt.Sprintf("after %.0f s, %d of %d machines are ready", r.Seconds, r.Machines-r.unready(), r.Machines)
	if r.Unsynced > 0 {
		text += fmt.Sprintf(", of which %d lack a manifest or a layer", r.Unsynced)
	}
	return text + commonest(r.Unready, 3)
}

// Readiness asks every running machine.
func (a *Alliance) Readiness() Readiness {
	running := a.running()
	r := Readiness{Seconds: a.engine.Now().Seconds(), Machines: len(running), Unready: map[string]int{}}
	for _, m := range running {
		if err := m.ready(); err != nil {
			r.Unready[gist(err)]++
		} else if m.member != nil && !m.synced() {
			r.Unsynced++
		}
	}
	return r
}

// SetUp runs the alliance on links that have only their distance and NAT, until every machine has been ready for a while,
// or limit has passed. From then on the links are as the world has them, and keepers fetch all new layers.
func (a *Alliance) SetUp(ctx context.Context, limit time.Duration) error {
	// A new alliance pledges, chooses its witnesses and folds for some time after it is ready.
	const calm = 10 * time.Second
	restock := func(time.Duration) {
		for _, m := range a.running() {
			if m.member != nil {
				m.restock(a.layers.stock)
			}
		}
	}
	for a.engine.Now() < limit {
		if err := a.advance(ctx, time.Second, restock); err != nil {
			return err
		}
		if r := a.Readiness(); r.unready()+r.Unsynced == 0 {
			break
		}
	}
	err := a.advance(ctx, calm, restock)
	clear(a.layers.stock)
	a.world.From = a.engine.Now()
	return err
}

// Stop ends a share of the nodes and the same share of the mirrors, rounded up. Half of them refuse connections from then on, and half are silent.
func (a *Alliance) Stop(share float64) {
	nodes := slices.DeleteFunc(a.running(), func(m *machine) bool { return m.member == nil })
	mirrors := slices.DeleteFunc(a.running(), func(m *machine) bool { return m.member != nil })
	r := rand.New(rand.NewPCG(a.seed, 1)) // so that the same ones stop whatever has run before
	for _, machines := range [][]*machine{nodes, mirrors} {
		for i, drawn := range r.Perm(len(machines))[:int(math.Ceil(share*float64(len(machines))))] {
			machines[drawn].stop(i%2 == 1)
		}
	}
}

// Close releases the stores.
func (a *Alliance) Close() (err error) {
	for _, m := range a.machines {
		switch {
		case m != nil && m.member != nil:
			err = errors.Join(err, m.member.Close())
		case m != nil && m.mirror != nil:
			err = errors.Join(err, m.mirror.Close())
		}
	}
	return err
}
