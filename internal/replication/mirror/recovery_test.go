package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
)

func TestANewMirrorIsFilledFromANodeThatLostItsHistory(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		data := vfs.NewMem()
		alone, err := openNode(data, false)
		must(t, err)
		must(t, alone.put("a", "one"))
		must(t, RunAlone(data, rand.Reader, alone.store.Seq())) // a start that finds no history
		must(t, alone.store.Close())
		p.startMirror(vfs.NewMem())
		p.startNode(data).stop()
		p.startNode(data).want(t, map[string]string{"a": "one"})
	})
}

// stalling is a connection on which nothing more arrives once stalled is set, as when TCP has backed off.
type stalling struct {
	net.Conn
	stalled *atomic.Bool
	closed  chan struct{}
	close   sync.Once
}

func (s *stalling) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if s.stalled.Load() {
		select {
		case <-s.closed:
		case <-time.After(silence):
		}
		return 0, net.ErrClosed
	}
	return n, err
}

func (s *stalling) Close() error {
	s.close.Do(func() { close(s.closed) })
	return s.Conn.Close()
}

func TestAStaleLinkIsReplacedOnceTheMirrorCanBeReached(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.startMirror(vfs.NewMem())
		var cut, stalled atomic.Bool
		cfg := p.config(vfs.NewMem())
		dial := cfg.dial
		cfg.dial = func(ctx context.Context) (net.Conn, error) {
			if cut.Load() {
				return nil, errors.New("no route")
			}
			conn, err := dial(ctx)
			if err != nil || stalled.Load() {
				return conn, err
			}
			return &stalling{Conn: conn, stalled: &stalled, closed: make(chan struct{})}, nil
		}
		n, err := p.tryNode(cfg)
		must(t, err)
		cut.Store(true)
		stalled.Store(true)
		time.Sleep(3 * time.Second)
		cut.Store(false)
		time.Sleep(500 * time.Millisecond)
		must(t, n.put("a", "one"))
	})
}
