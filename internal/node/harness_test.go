package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/node/config"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/ask"
	"tidewater/internal/transport/link"
	"tidewater/internal/transport/peer"
)

// alliance is whole nodes, with all their goroutines, on disks and a network in memory and under synctest's clock.
type alliance struct {
	*rostertest.Alliance
	t        *testing.T
	machines []*machine
	// drop, if set, says which messages are lost.
	drop atomic.Pointer[func(from, to wire.NodeID, kind wire.Kind, body []byte) bool]
}

// The limits of a test's nodes, which are small enough to be reached.
const (
	oneWay      = 5 * time.Millisecond
	inboxPlaces = 64
)

// inAlliance runs a test once n nodes are ready. It fails if one of their goroutines outlives them.
func inAlliance(t *testing.T, n int, test func(*testing.T, *alliance)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := &alliance{Alliance: rostertest.New(n, 1), t: t}
		for id := range n {
			a.machines = append(a.machines, &machine{alliance: a, id: wire.NodeID(id), disk: vfs.NewMem(), seed: a.Seed})
		}
		defer func() {
			for _, m := range a.machines {
				if err := m.stop(); err != nil {
					t.Errorf("stopping %d: %v", m.id, err)
				}
				if t.Failed() {
					t.Logf("the log of %d:\n%s", m.id, m.logged())
				}
			}
		}()
		for _, m := range a.machines {
			m.start()
		}
		a.awaitReady()
		test(t, a)
	})
}

// awaitReady returns once every node is ready, and holds a current manifest of every other.
func (a *alliance) awaitReady() {
	a.t.Helper()
	for _, m := range a.machines {
		a.eventually(fmt.Sprint(m.id, " is ready"), func() bool {
			return m.node().Ready() == nil && !slices.ContainsFunc(m.node().Members(), func(m Member) bool { return !m.Fresh || !m.Synced })
		})
	}
}

func (a *alliance) eventually(what string, holds func() bool) {
	a.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			a.t.Fatalf("never happened: %s", what)
		}
	}
}

func (a *alliance) lose(drop func(from, to wire.NodeID, kind wire.Kind, body []byte) bool) {
	a.drop.Store(&drop)
}

// isolate loses all messages to and from a node, without telling anybody that its links are down.
func (a *alliance) isolate(id wire.NodeID) {
	a.lose(func(from, to wire.NodeID, _ wire.Kind, _ []byte) bool { return from == id || to == id })
}

func (a *alliance) heal() { a.drop.Store(nil) }

// machine is a node's disk and log, which outlast its processes.
type machine struct {
	alliance *alliance
	id       wire.NodeID
	disk     *vfs.Mem
	seed     []byte
	running  atomic.Pointer[process]

	mu  sync.Mutex
	log strings.Builder
}

// process is one run of a node. It is also that node's mesh.
type process struct {
	*Node
	machine *machine
	peer    peer.Config
	inbox   chan delivery
	cancel  context.CancelFunc
	ended   chan error // takes what Run returned
}

type delivery struct {
	due  time.Time
	from wire.NodeID
	kind wire.Kind
	body []byte
}

func (m *machine) node() *Node { return m.running.Load().Node }

func (m *machine) open() (*process, error) {
	p := &process{machine: m, inbox: make(chan delivery, inboxPlaces), ended: make(chan error, 1)}
	cfg := &config.Config{Settings: config.Defaults(), Key: m.alliance.Keys[m.id], Roster: m.seed}
	connect := func(cfg peer.Config) (mesh, error) {
		p.peer = cfg
		return links{p, wire.Over(carrier{p})}, nil
	}
	var err error
	p.Node, err = open(m.disk, vfs.Sub(m.disk, config.DataDir), whereabouts{}, connect, cfg, slog.New(slog.NewTextHandler(m, nil)))
	return p, err
}

func (m *machine) start() {
	p, err := m.open()
	if err != nil {
		m.alliance.t.Fatalf("opening %d: %v", m.id, err)
	}
	p.longWrites = make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel = cancel
	m.running.Store(p)
	go func() { p.ended <- p.Run(ctx) }()
}

func (m *machine) stop() error {
	p := m.running.Swap(nil)
	if p == nil {
		return nil
	}
	p.cancel()
	return errors.Join(<-p.ended, p.Close())
}

func (m *machine) Write(line []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.log.Write(line)
}

func (m *machine) logged() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.log.String()
}

// links is a process's mesh. A message takes oneWay, and is lost if the receiver's inbox is full.
type links struct {
	*process
	wire.Net
}

type carrier struct{ *process }

func (l carrier) Carry(to wire.MachineID, kind wire.Kind, body []byte) bool {
	a, from := l.machine.alliance, l.machine.id
	if l.Path(to).State == wire.Down {
		return false
	}
	if drop := a.drop.Load(); drop != nil && (*drop)(from, to.Member(), kind, body) {
		return true
	}
	if receiver := a.machines[to].running.Load(); receiver != nil {
		select {
		case receiver.inbox <- delivery{time.Now().Add(oneWay), from, kind, slices.Clone(body)}:
		default:
		}
	}
	return true
}

func (l carrier) Path(to wire.MachineID) wire.Path {
	if all := l.machine.alliance.machines; int(to) >= len(all) || all[to].running.Load() == nil {
		return wire.Path{State: wire.Down}
	}
	return wire.Path{State: wire.Up, Offers: wire.Offered, RTT: 2 * oneWay}
}

func (links) RelayOf(wire.MachineID) (wire.MachineID, bool) { return 0, false }

// Run hands over messages on several goroutines, and so out of order. It spoils each body afterwards, as a real mesh would.
func (l links) Run(ctx context.Context) error {
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			for {
				select {
				case d := <-l.inbox:
					time.Sleep(time.Until(d.due))
					l.peer.Handle(wire.ReturnAddress{Machine: d.from.FirstMachine()}, d.kind, d.body)
					clear(d.body)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	readers.Wait()
	return nil
}

func (links) Discard() error                                               { return nil }
func (links) SetRoster(*roster.Roster)                                     {}
func (links) Introduced() bool                                             { return true }
func (links) StopReading(wire.MachineID, time.Duration)                    {}
func (links) DownFor(wire.MachineID) time.Duration                         { return 0 }
func (links) Lag() time.Duration                                           { return 0 }
func (links) Stats() link.Stats                                            { return link.Stats{} }
func (links) Part(context.Context, *roster.Member, []byte) (uint64, error) { return 0, nil }

// put returns the writes of records with these ids, which all have one title, and each a place of its own.
func put(title string, ids ...string) (ops []store.Op) {
	for _, id := range ids {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":{"type":"Point","coordinates":[%d,37]},`+
			`"properties":{"datetime":"1999-05-06T00:00:00Z","title":%q}}`, id, rand.IntN(90), title))
		if err != nil {
			panic(err)
		}
		ops = append(ops, store.Op{Record: r})
	}
	return ops
}

// numbered returns n ids.
func numbered(prefix string, n int) (ids []string) {
	for i := range n {
		ids = append(ids, fmt.Sprint(prefix, i))
	}
	return ids
}

// write returns when the API would acknowledge.
func write(ctx context.Context, n *Node, ops []store.Op) (planner.Token, error) {
	ack, err := n.Write(ctx, ops)
	for wait := ack.Hold(); wait > 0; wait = ack.Hold() {
		time.Sleep(wait)
	}
	return ack.Token, err
}

func (m *machine) mustWrite(ops []store.Op) planner.Token {
	m.alliance.t.Helper()
	token, err := write(context.Background(), m.node(), ops)
	if err != nil {
		m.alliance.t.Fatalf("writing to %d: %v", m.id, err)
	}
	return token
}

// searchFor returns a search for a word that takes a partial answer.
func searchFor(word string, after ...planner.Token) planner.Request {
	q, err := query.ParseText(word)
	if err != nil {
		panic(err)
	}
	return planner.Request{Query: q, Page: query.Page{Limit: 1000}, Deadline: ask.DefaultDeadline, MaxFanout: -1, After: after}
}

func idsOf(result planner.Result) (ids []string) {
	for _, hit := range result.Hits {
		ids = append(ids, hit.ID)
	}
	return ids
}
