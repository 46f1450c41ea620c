package mirror

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/datadir"
	"tidewater/internal/record"
	"tidewater/internal/store"
	"tidewater/internal/vfs"
)

var seeds = flag.Int("seeds", 12, "number of seeds for the fault test")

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

// socket is a listener in memory.
type socket struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (s *socket) Addr() net.Addr { return nil }
func (s *socket) Close() error   { close(s.closed); return nil }

func (s *socket) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

// pair is a mirror and the way to it, on virtual time.
type pair struct {
	t          *testing.T
	conns      chan net.Conn
	stopMirror func()
}

func withPair(t *testing.T, test func(*testing.T, *pair)) {
	synctest.Test(t, func(t *testing.T) { test(t, &pair{t: t, conns: make(chan net.Conn), stopMirror: func() {}}) })
}

func (p *pair) background(run func(context.Context) error) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- run(ctx) }()
	stop = sync.OnceValue(func() error { cancel(); return <-done })
	p.t.Cleanup(func() { _ = stop() })
	return stop
}

func (p *pair) startMirror(data vfs.FS) {
	p.stopMirror()
	s := &Server{Data: data, Key: testKey(mirrorKey), Node: public(nodeKey), Log: slog.New(slog.DiscardHandler)}
	stop := p.background(func(ctx context.Context) error { return s.Serve(ctx, &socket{p.conns, make(chan struct{})}) })
	p.stopMirror = func() { must(p.t, stop()) }
}

func (p *pair) config(data vfs.FS) Config {
	return Config{
		Data: data, Key: testKey(nodeKey), Mirror: public(mirrorKey), Log: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			select {
			case p.conns <- far:
				return near, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
	}
}

// node is a store and a state file.
type node struct {
	data  vfs.FS
	store *store.Store
	stop  func() error
}

func (p *pair) tryNode(cfg Config) (*node, error) {
	disk := NewDisk(cfg)
	stop := p.background(disk.Run)
	select {
	case <-disk.Current():
	case <-time.After(time.Minute):
		problem := disk.Problem()
		return nil, errors.Join(problem, stop())
	}
	n, err := openNode(disk)
	if err != nil {
		return nil, errors.Join(err, stop())
	}
	n.stop = stop
	return n, nil
}

func (p *pair) startNode(data vfs.FS) *node {
	p.t.Helper()
	n, err := p.tryNode(p.config(data))
	must(p.t, err)
	return n
}

func openNode(data vfs.FS) (*node, error) {
	s, err := store.Open(store.Config{FS: vfs.Sub(data, datadir.StoreDir)})
	return &node{data: data, store: s}, err
}

const stateID = "witness"

// put sets a record's title or, for stateID, the state file. An empty value deletes the record.
func (n *node) put(id, value string) error {
	if id == stateID {
		return vfs.Save(n.data, id, 1, []byte(value))
	}
	op := store.Op{Kind: store.Delete, ID: id}
	if value != "" {
		padding := 0
		if id == "bulk" {
			padding = 300 << 10 // enough to become a segment
		}
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":%q,"pad":%q}}`,
			id, value, strings.Repeat("x", padding)))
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

func (n *node) read(t *testing.T) map[string]string {
	t.Helper()
	all := map[string]string{}
	snap := n.store.Snapshot()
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

// Both machines lose power, at any step and again while catching up, and then one
// of them is wiped, rolled back or damaged. Nothing that was acknowledged is lost.
func TestOneSoundDiskIsEnough(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if seed >= 2 && testing.Short() {
				t.Skip("the first seeds are enough for the race detector")
			}
			t.Parallel()
			withPair(t, func(t *testing.T, p *pair) { story(t, p, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func story(t *testing.T, p *pair, r *rand.Rand) {
	disks := [2]*vfs.Mem{vfs.NewMem(), vfs.NewMem()}
	old := [2][]*vfs.Mem{{vfs.NewMem()}, {vfs.NewMem()}} // the first is a wiped disk
	allowed := map[string][]string{}                     // the acknowledged value, then those in doubt
	for _, id := range ids {
		allowed[id] = []string{""}
	}
	spoilt := -1 // a disk stays spoilt until a start has got through
	for round := range 12 {
		failAfter(disks, r.IntN(400))
		p.startMirror(disks[1])
		if n, err := p.tryNode(p.config(disks[0])); err == nil {
			spoilt = -1
			got := n.read(t)
			for _, id := range ids {
				if !slices.Contains(allowed[id], got[id]) {
					t.Fatalf("round %d: %s is %q, want one of %q", round, id, got[id], allowed[id])
				}
				allowed[id] = []string{got[id]}
			}
			for step := 0; step < 15 && err == nil; step++ {
				id, value := ids[r.IntN(len(ids))], fmt.Sprintf("v%dx%d", round, step)
				if id != stateID && r.IntN(4) == 0 {
					value = ""
				}
				allowed[id] = append(allowed[id], value)
				if err = n.put(id, value); err == nil {
					allowed[id] = []string{value}
					_, err = n.store.Maintain()
				}
				side := r.IntN(2)
				old[side] = append(old[side], disks[side].Clone())
			}
			must(t, n.stop())
		} else if !strings.Contains(err.Error(), syscall.EIO.Error()) {
			t.Fatalf("round %d: %v", round, err)
		}
		p.stopMirror()
		disks = [2]*vfs.Mem{disks[0].Crash(r.Uint64()), disks[1].Crash(r.Uint64())}
		if spoilt < 0 && len(old[0])+len(old[1]) > 2 {
			spoilt = r.IntN(2)
			disks[spoilt] = spoil(t, r, disks[spoilt], old[spoilt])
		}
	}
}

// failAfter stops both disks for good at one step.
func failAfter(disks [2]*vfs.Mem, steps int) {
	var mu sync.Mutex
	for _, disk := range disks {
		disk.SetHook(func(vfs.Op, string) error {
			mu.Lock()
			defer mu.Unlock()
			if steps--; steps < 0 {
				return syscall.EIO
			}
			return nil
		})
	}
}

func spoil(t *testing.T, r *rand.Rand, disk *vfs.Mem, old []*vfs.Mem) *vfs.Mem {
	names := disk.Names()
	switch r.IntN(5) {
	case 0:
		return vfs.NewMem()
	case 1:
		return old[max(0, len(old)-1-r.IntN(8))].Clone()
	case 2:
		must(t, disk.FlipBit(names[r.IntN(len(names))], r.Uint64N(8*2048)))
	case 3:
		must(t, disk.Remove(names[r.IntN(len(names))]))
	}
	return disk
}

func TestWritesWaitForTheMirrorAndThenResume(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		mirrored := vfs.NewMem()
		p.startMirror(mirrored)
		n := p.startNode(vfs.NewMem())
		must(t, n.put("a", "one"))
		for _, outage := range []func(){
			func() { p.stopMirror() },
			func() { p.stopMirror(); mirrored = vfs.NewMem() },
			func() { mirrored.SetCapacity(mirrored.Used() + 100) },
		} {
			outage()
			if err := n.put("bulk", "refused"); !errors.Is(err, ErrAway) {
				t.Fatalf("a write without the mirror: %v", err)
			}
			mirrored.SetCapacity(0)
			p.startMirror(mirrored)
			time.Sleep(time.Minute) // of virtual time
			must(t, n.put("b", "two"))
		}
		must(t, n.stop())
		p.startMirror(mirrored.Crash(1))
		p.startNode(vfs.NewMem()).want(t, map[string]string{"a": "one", "b": "two"})
	})
}

func TestANewerProcessFencesOnlyAnOlderThatIsCutOff(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.startMirror(vfs.NewMem())
		cfg, way := p.config(vfs.NewMem()), make(chan net.Conn, 1)
		dial, mended := cfg.Dial, make(chan struct{})
		cfg.Dial = func(ctx context.Context) (conn net.Conn, err error) {
			if len(way) > 0 {
				<-mended
				return dial(ctx)
			}
			conn, err = dial(ctx)
			way <- conn
			return conn, err
		}
		older, err := p.tryNode(cfg)
		must(t, err)
		if _, err := p.tryNode(p.config(vfs.NewMem())); err == nil || !strings.Contains(err.Error(), "serving another process") {
			t.Fatalf("beside a live process, another started with %v", err)
		}
		must(t, older.put("a", "one"))

		conn := <-way
		way <- conn
		must(t, conn.Close())
		newer := p.startNode(vfs.NewMem())
		close(mended)
		if older.put("b", "late") == nil {
			t.Fatal("the older process acknowledged a write")
		}
		time.Sleep(time.Minute) // of virtual time
		if err := older.stop(); !errors.Is(err, ErrSuperseded) {
			t.Fatalf("the older process ended with %v", err)
		}
		must(t, newer.put("c", "two"))
		newer.want(t, map[string]string{"a": "one", "c": "two"})
	})
}

func TestRunningAloneAndMeetingAgain(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		alone := func(data vfs.FS, id string) {
			n, err := openNode(data)
			must(t, err)
			must(t, RunAlone(data, n.store.Seq()))
			must(t, n.put(id, "alone"))
		}
		data, mirrored := vfs.NewMem(), vfs.NewMem()
		alone(data, "a")
		p.startMirror(mirrored)
		n := p.startNode(data)
		backup := data.Clone()
		must(t, n.put("a", "paired"))
		must(t, n.put("b", "paired"))
		must(t, n.stop())

		alone(backup, "c")
		if _, err := p.tryNode(p.config(backup)); !errors.Is(err, ErrDiverged) {
			t.Fatalf("an old copy that went on alone: %v", err)
		}
		alone(data, "b")
		must(t, p.startNode(data).stop())
		p.startNode(vfs.NewMem()).want(t, map[string]string{"a": "paired", "b": "alone"})
	})
}

func TestEachSideChecksTheOthersKey(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		mirrored := vfs.NewMem()
		p.startMirror(mirrored)
		stranger, misled := p.config(vfs.NewMem()), p.config(vfs.NewMem())
		stranger.Key, misled.Mirror = testKey(strangerKey), public(strangerKey)
		for _, cfg := range []Config{stranger, misled} {
			if _, err := p.tryNode(cfg); err == nil || len(mirrored.Names()) > 0 {
				t.Fatalf("paired with the wrong key: %v, %v", err, mirrored.Names())
			}
		}
	})
}

func TestOnlyVitalFilesAreReachable(t *testing.T) {
	f := folder{vfs.NewMem()}
	for _, name := range []string{"../node.key", "store/../../node.key", "/store/x", "store/..", "summary/x", datadir.SwapFile} {
		_, err := f.read(Chunk{Name: name})
		if err == nil || f.stage(Chunk{Name: name}) == nil || f.swap(Swap{Remove: []string{name}}) == nil {
			t.Errorf("%q was let through", name)
		}
	}
}
