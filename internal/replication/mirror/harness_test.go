package mirror

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func testKey(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{n}, ed25519.SeedSize))
}

func public(n byte) ed25519.PublicKey { return testKey(n).Public().(ed25519.PublicKey) }

const nodeKey, mirrorKey, strangerKey = 1, 2, 3

var (
	noLog    = slog.New(slog.DiscardHandler)
	alliance = rostertest.New(1, 1).Roster
)

// pair is a mirror and the way to it, with real links and goroutines.
type pair struct {
	t          testing.TB
	conns      chan net.Conn
	clock      clock.Clock
	mirror     *plainHost
	stopMirror func()
	reserve    *vfs.Reserve // for the next mirror
}

func newPair(t testing.TB) *pair {
	return &pair{t: t, conns: make(chan net.Conn), clock: clock.System(), stopMirror: func() {}}
}

// withPair runs on virtual time.
func withPair(t *testing.T, test func(*testing.T, *pair)) {
	synctest.Test(t, func(t *testing.T) { test(t, newPair(t)) })
}

// background runs each function until stop is called.
func (p *pair) background(runs ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, run := range runs {
		running.Go(func() { run(ctx) })
	}
	stop = func() { cancel(); running.Wait() }
	p.t.Cleanup(stop)
	return stop
}

func spawn(f func()) { go f() }

type waker chan struct{}

func newWaker() waker { return make(waker, 1) }

func (w waker) wake() {
	select {
	case w <- struct{}{}:
	default:
	}
}

func (w waker) drive(now clock.Clock, tick func(clock.Instant) time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		for ctx.Err() == nil {
			select {
			case <-time.After(tick(now())):
			case <-w:
			case <-ctx.Done():
			}
		}
	}
}

// plainHost is a mirror's process that answers no search.
type plainHost struct {
	*Follower
	store atomic.Pointer[store.Store]
}

func (h *plainHost) Opened(s *store.Store)                  { h.store.Store(s) }
func (h *plainHost) StateSaved() error                      { return nil }
func (h *plainHost) Deleted(uint64, []string) time.Duration { return 0 }
func (h *plainHost) Roster() *roster.Roster                 { return alliance }
func (h *plainHost) TakeRoster([]byte) error                { return nil }

func (h *plainHost) maintain(clock.Instant) time.Duration {
	if s := h.store.Load(); s != nil && h.Following() {
		if more, _ := s.Maintain(); more {
			return 0
		}
	}
	return idle
}

func (p *pair) startMirror(data vfs.FS) {
	p.stopMirror()
	h, ticks, upkeep := new(plainHost), newWaker(), newWaker()
	h.Follower = NewFollower(FollowerConfig{Data: data, Host: h, Background: spawn, Reserve: p.reserve, Wake: ticks.wake, WakeStore: upkeep.wake, Log: noLog})
	stop := p.background(ticks.drive(p.clock, h.Tick), upkeep.drive(p.clock, h.maintain), func(ctx context.Context) {
		server := &Link{Keys: Keys{testKey(mirrorKey), public(nodeKey)}, End: &h.Port}
		var serving sync.WaitGroup
		defer serving.Wait()
		for {
			select {
			case conn := <-p.conns:
				serving.Go(func() { _ = Serve(ctx, conn, server) })
			case <-ctx.Done():
				return
			}
		}
	})
	p.mirror, p.stopMirror = h, func() { stop(); _ = h.Close() }
}

// config is a node's settings.
type config struct {
	data         vfs.FS
	keys         Keys
	dial         func(context.Context) (net.Conn, error)
	acknowledged uint64
	witnessed    bool
	named        bool // searches may ask the mirror
	unleased     bool // at first
	// early does not wait for the mirror to be level.
	early bool
}

func (p *pair) config(data vfs.FS) config {
	return config{data: data, keys: Keys{testKey(nodeKey), public(mirrorKey)}, dial: func(ctx context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		select {
		case p.conns <- far:
			return near, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}}
}

// node is a store and a state file.
type node struct {
	data     vfs.FS
	store    *store.Store
	leader   *Leader // nil without a mirror
	saves    atomic.Uint64
	stopped  atomic.Pointer[error]
	unleased atomic.Bool
	wake     func()
	stop     func()
}

// await returns nil as soon as problem does, or after a minute what it says.
func await(problem func() error) (err error) {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(min(time.Since(began)/4+time.Millisecond, time.Second)) {
		if err = problem(); err == nil {
			break
		}
	}
	return err
}

func (p *pair) restore(cfg config) error {
	ticks := newWaker()
	r := NewRestorer(RestorerConfig{Data: cfg.data, Acknowledged: cfg.acknowledged, Witnessed: cfg.witnessed, Background: spawn, Wake: ticks.wake, Log: noLog})
	defer p.background(ticks.drive(p.clock, r.Tick), func(ctx context.Context) { (&Link{Keys: cfg.keys, End: &r.Port}).Dial(ctx, cfg.dial) })()
	return await(r.Problem)
}

func (p *pair) tryNode(cfg config) (*node, error) {
	if err := p.restore(cfg); err != nil {
		return nil, err
	}
	n, err := openNode(cfg.data, true)
	if err != nil {
		return nil, err
	}
	ticks := newWaker()
	n.wake = ticks.wake
	n.unleased.Store(cfg.unleased)
	n.leader, err = NewLeader(LeaderConfig{
		Met:  func(uint64) {},
		Data: cfg.data, Store: n.store, Mirror: cfg.keys.Other, Entropy: rand.Reader, Acknowledged: cfg.acknowledged, Log: noLog,
		Standing: func() Standing {
			return Standing{Checked: true, Unleased: n.unleased.Load(), Named: cfg.named, Saves: n.saves.Load()}
		},
		Roster: func() *roster.Roster { return alliance },
		Wake:   ticks.wake, Changed: func() {}, Stop: func(cause error) { n.stopped.Store(&cause) },
	})
	if err != nil {
		return nil, err
	}
	stop := p.background(ticks.drive(p.clock, n.leader.Tick), func(ctx context.Context) { (&Link{Keys: cfg.keys, End: &n.leader.Port}).Dial(ctx, cfg.dial) })
	n.stop = func() { stop(); n.leader.Close() }
	if !cfg.early {
		if err = await(n.level); err != nil {
			n.stop()
		}
	}
	return n, err
}

func (n *node) level() error {
	if s := n.leader.Status(); !s.Level {
		return errors.Join(errors.New("the mirror is not level"), s.Problem)
	}
	return nil
}

func (p *pair) startNode(data vfs.FS) *node {
	p.t.Helper()
	n, err := p.tryNode(p.config(data))
	must(p.t, err)
	return n
}

func openNode(data vfs.FS, mirrored bool) (*node, error) {
	s, err := store.Open(store.Config{FS: vfs.Sub(data, datadir.StoreDir), Mirrored: mirrored})
	return &node{data: data, store: s}, err
}

const stateID = "witness"

// put sets a record's title or, for stateID, the state file, and waits for the mirror. An empty value deletes the record.
func (n *node) put(id, value string) error {
	if n.leader == nil {
		return n.apply(id, value)
	}
	if err := n.leader.Admit(int64(len(value))); err != nil {
		return err
	}
	if err := n.apply(id, value); err != nil {
		return err
	}
	woken := newWaker()
	for t := n.leader.Ship(nil); ; <-woken {
		if receipt := t.Receipt(woken.wake); receipt != nil {
			return receipt.Err
		}
	}
}

func (n *node) apply(id, value string) error {
	if id == stateID {
		defer n.saves.Add(1)
		return vfs.Save(n.data, id, 1, []byte(value))
	}
	op := store.Op{Kind: store.Delete, ID: id}
	if value != "" {
		padding := ""
		for strings.HasPrefix(id, "bulk") && len(padding) < 300<<10 { // enough to become a segment
			padding += padding + rand.Text()
		}
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":%q,"pad":%q}}`,
			id, value, padding))
		if err != nil {
			return err
		}
		op = store.Op{Record: r}
	}
	if _, err := n.store.Apply([]store.Op{op}); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return nil
}

var ids = []string{stateID, "bulk", "a", "b", "c"}

func titles(t testing.TB, s *store.Store, ids ...string) map[string]string {
	t.Helper()
	all := map[string]string{}
	snap := s.Snapshot()
	defer snap.Release()
	for _, id := range ids {
		body, ok, err := snap.Get(id)
		must(t, err)
		if ok {
			r, err := record.Parse(body)
			must(t, err)
			all[id] = r.Text
		}
	}
	return all
}

func (n *node) read(t *testing.T) map[string]string {
	t.Helper()
	all := titles(t, n.store, ids...)
	if body, err := vfs.Load(n.data, stateID, 1); unlessAbsent(err) != nil || err == nil {
		must(t, err)
		all[stateID] = string(body)
	}
	return all
}

func (n *node) want(t *testing.T, want map[string]string) {
	t.Helper()
	if got := n.read(t); !maps.Equal(got, want) {
		t.Fatalf("the node holds %v, want %v", got, want)
	}
}
