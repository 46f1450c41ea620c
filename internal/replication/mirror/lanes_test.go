package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"

	"tidewater/internal/base/vfs"
)

// counted is a connection that notes how much was written to it.
type counted struct {
	net.Conn
	note func(int)
}

func (c counted) Write(p []byte) (int, error) { c.note(len(p)); return c.Conn.Write(p) }

func TestLongMessagesShareTheLanesAndSurviveTheLossOfOne(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.startMirror(vfs.NewMem())
		var mu sync.Mutex
		written := map[net.Conn]int{}
		cfg := p.config(vfs.NewMem())
		dial := cfg.dial
		var last net.Conn
		cfg.dial = func(ctx context.Context) (net.Conn, error) {
			conn, err := dial(ctx)
			mu.Lock()
			defer mu.Unlock()
			last = conn
			return counted{conn, func(n int) { mu.Lock(); written[conn] += n; mu.Unlock() }}, err
		}
		n, err := p.tryNode(cfg)
		must(t, err)
		put := func(i int) error {
			noise := make([]byte, longMessage+i)
			_, _ = rand.Read(noise)
			return errors.Join(n.put(fmt.Sprint("long", i), fmt.Sprintf("%x", noise)), n.put(fmt.Sprint("short", i), "x"))
		}
		const rounds = fastBytes/(2*longMessage) + laneCount + 4
		for i := range rounds {
			must(t, put(i))
		}
		mu.Lock()
		busy, lane := 0, last
		for _, bytes := range written {
			if bytes > longMessage {
				busy++
			}
		}
		mu.Unlock()
		if busy < laneCount {
			t.Errorf("long messages took %d connections", busy)
		}

		must(t, lane.Close())
		for i := rounds; i < rounds+4; i++ {
			must(t, await(func() error { return put(i) }))
		}
		if got := p.mirror.store.Load().Stats().Records; got != 2*(rounds+4) {
			t.Errorf("the mirror has %d records, want %d", got, 2*(rounds+4))
		}
	})
}
