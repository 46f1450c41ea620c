package mirror

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/testing/seeded"
)

var stressFor = flag.Duration("stress", time.Second, "how long the stress test runs")

// Real goroutines write while the link breaks, the mirror's disk fails and the mirror loses power. Then one disk is
// wiped, the node's, and the mirror must hold every acknowledged write.
func TestStressPair(t *testing.T) {
	for end := time.Now().Add(*stressFor); time.Now().Before(end) && !t.Failed(); {
		stressOnce(t, newPair(t))
	}
}

func stressOnce(t *testing.T, p *pair) {
	const writers = 6
	dice, report := seeded.Roll(t)
	defer report()
	data, mirrored := vfs.NewMem(), vfs.NewMem()
	p.startMirror(mirrored)
	cfg := p.config(data)
	dial := cfg.dial
	cfg.dial = func(ctx context.Context) (net.Conn, error) {
		conn, err := dial(ctx)
		if err == nil {
			time.AfterFunc(rand.N(time.Second), func() { _ = conn.Close() })
		}
		return conn, err
	}
	n, err := p.tryNode(cfg)
	must(t, err)
	var working sync.WaitGroup
	var over atomic.Bool
	var acknowledged [writers]int
	id := func(writer int) string { return fmt.Sprint([]string{"bulk", "r", "r"}[writer%3], writer) }
	for writer := range writers {
		working.Go(func() {
			for value := 1; !over.Load(); value++ {
				if err := n.put(id(writer), fmt.Sprint(value)); err == nil {
					acknowledged[writer] = value
				} else if time.Sleep(time.Millisecond); !errors.Is(err, ErrAway) {
					t.Error(err)
				}
			}
		})
	}
	working.Go(func() {
		for ; !over.Load(); time.Sleep(time.Millisecond) {
			if _, err := n.store.Maintain(); err != nil {
				t.Error(err)
			}
			_ = n.put(stateID, time.Now().String())
		}
	})
	for range 2 {
		time.Sleep(dice.Under(300 * time.Millisecond))
		mirrored.SetHook(func(vfs.Op, string) error { return []error{syscall.EIO, nil}[min(rand.IntN(30), 1)] })
		time.Sleep(dice.Under(100 * time.Millisecond))
		p.stopMirror()
		mirrored = mirrored.Crash(dice.Uint64())
		p.startMirror(mirrored)
	}
	time.Sleep(dice.Under(500 * time.Millisecond))
	over.Store(true)
	n.stop()
	working.Wait()

	p.stopMirror()
	p.startMirror(mirrored.Crash(dice.Uint64()))
	n = p.startNode(vfs.NewMem())
	defer n.stop()
	for writer, want := range acknowledged {
		var got int
		if _, _ = fmt.Sscan(titles(t, n.store, id(writer))[id(writer)], &got); got < want {
			t.Errorf("%s is %d, and %d was acknowledged", id(writer), got, want)
		}
	}
}
