package mirror

import (
	"context"
	crand "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

var seeds = flag.Int("seeds", 12, "number of seeds for the fault test")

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
			n.stop()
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
			func() {
				synctest.Wait() // for a flush that would free room afterwards
				mirrored.SetCapacity(mirrored.Used() + 100)
			},
		} {
			outage()
			if err := n.put("bulk", "refused"); !errors.Is(err, ErrAway) {
				t.Fatalf("a write without the mirror: %v", err)
			}
			mirrored.SetCapacity(0)
			p.startMirror(mirrored)
			time.Sleep(time.Minute) // of virtual time
			must(t, n.put("b", "two"))
			must(t, n.put("bulk", "")) // a write that was refused may have happened
		}
		n.stop()
		p.startMirror(mirrored.Crash(1))
		p.startNode(vfs.NewMem()).want(t, map[string]string{"a": "one", "b": "two"})
	})
}

func TestANewerProcessFencesOnlyAnOlderThatIsCutOff(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.startMirror(vfs.NewMem())
		cfg := p.config(vfs.NewMem())
		dial, way, cut := cfg.dial, new(atomic.Pointer[net.Conn]), new(atomic.Bool)
		cfg.dial = func(ctx context.Context) (net.Conn, error) {
			if cut.Load() {
				return nil, net.ErrClosed
			}
			conn, err := dial(ctx)
			way.Store(&conn)
			return conn, err
		}
		older, err := p.tryNode(cfg)
		must(t, err)
		if _, err := p.tryNode(p.config(vfs.NewMem())); err == nil || !strings.Contains(err.Error(), "serving another process") {
			t.Fatalf("beside a live process, another started with %v", err)
		}
		must(t, older.put("a", "one"))

		cut.Store(true)
		must(t, (*way.Load()).Close())
		newer := p.startNode(vfs.NewMem())
		cut.Store(false)
		if older.put("b", "late") == nil {
			t.Fatal("the older process acknowledged a write")
		}
		time.Sleep(time.Minute) // of virtual time
		if err := older.stopped.Load(); err == nil || !errors.Is(*err, ErrSuperseded) {
			t.Fatalf("the older process ended with %v", err)
		}
		must(t, newer.put("c", "two"))
		newer.want(t, map[string]string{"a": "one", "c": "two"})
	})
}

func TestRunningAloneAndMeetingAgain(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		alone := func(data vfs.FS, id string) {
			n, err := openNode(data, false)
			must(t, err)
			must(t, RunAlone(data, crand.Reader, n.store.Seq()))
			must(t, n.put(id, "alone"))
		}
		data, mirrored := vfs.NewMem(), vfs.NewMem()
		alone(data, "a")
		p.startMirror(mirrored)
		n := p.startNode(data)
		backup := data.Clone()
		must(t, n.put("a", "paired"))
		must(t, n.put("b", "paired"))
		n.stop()

		alone(backup, "c")
		if _, err := p.tryNode(p.config(backup)); !errors.Is(err, ErrDiverged) {
			t.Fatalf("an old copy that went on alone: %v", err)
		}
		alone(data, "b")
		p.startNode(data).stop()
		p.startNode(vfs.NewMem()).want(t, map[string]string{"a": "paired", "b": "alone"})
	})
}

func TestEachSideChecksTheOthersKey(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		mirrored := vfs.NewMem()
		p.startMirror(mirrored)
		stranger, misled := p.config(vfs.NewMem()), p.config(vfs.NewMem())
		stranger.keys.Own, misled.keys.Other = testKey(strangerKey), public(strangerKey)
		for _, cfg := range []config{stranger, misled} {
			if _, err := p.tryNode(cfg); err == nil || len(mirrored.Names()) > 0 {
				t.Fatalf("paired with the wrong key: %v, %v", err, mirrored.Names())
			}
		}
	})
}

func TestOnlyVitalFilesAreReachable(t *testing.T) {
	for _, name := range []string{"../node.key", "store/../../node.key", "/store/x", "store/..", "summary/x", datadir.SwapFile} {
		c := &fetcher{folder: folder{vfs.NewMem()}, swap: Swap{Staged: map[string]store.Digest{}}}
		if c.plan(map[string]store.Digest{name: {}}) == nil || new(source).answer(nil, &message{Read: &chunk{Name: name}}, c.fs, nil) == nil {
			t.Errorf("%q was let through", name)
		}
	}
}

func TestAWitnessedNodeStartsWithoutItsMirror(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		old, current, want := twoAges(t, p, 2)
		cfg := p.config(vfs.NewMem())
		if cfg.witnessed, cfg.early = true, true; p.restore(cfg) == nil {
			t.Fatal("an empty disk was opened")
		}
		cfg.data = old[0]
		n, err := p.tryNode(cfg)
		must(t, err)
		if err := n.put("a", "alone"); !errors.Is(err, ErrAway) {
			t.Fatalf("a write without the mirror: %v", err)
		}
		p.startMirror(current[1])
		time.Sleep(time.Minute) // of virtual time
		if err := n.stopped.Load(); err == nil || !errors.Is(*err, ErrBehind) {
			t.Fatalf("once the mirror was back, the old disk gave %v", err)
		}
		n.stop()
		p.startNode(old[0]).want(t, want)
	})
}
