package mirror

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// wayConn loses what is written while its way is cut.
type wayConn struct {
	net.Conn
	*way
}

func (c wayConn) RemoteAddr() net.Addr { return &net.UnixAddr{Net: c.network} }

func (c wayConn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

type way struct {
	network string
	cut     atomic.Bool
	serving *sync.WaitGroup
}

func (w *way) to(ctx context.Context, far *Link) Dialer {
	return func(context.Context) (net.Conn, error) {
		if w.cut.Load() {
			time.Sleep(ConnectTimeout)
			return nil, errors.New("no answer")
		}
		near, other := net.Pipe()
		w.serving.Go(func() { _ = Serve(ctx, wayConn{other, w}, far) })
		return wayConn{near, w}, nil
	}
}

func TestALinkGoesThroughARelayOnlyWhileItsStraightWayIsCut(t *testing.T) {
	for _, mirrorDials := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			nodePublic, nodeKey, _ := ed25519.GenerateKey(nil)
			mirrorPublic, mirrorKey, _ := ed25519.GenerateKey(nil)
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			open, closed, relay := &way{serving: &running}, new(way), &way{network: relayedNetwork, serving: &running}
			closed.cut.Store(true)
			out, back := open, closed
			if mirrorDials {
				out, back = back, out
			}
			var pings atomic.Int32
			mirror := &Link{Keys: Keys{mirrorKey, nodePublic}, End: new(Errands)}
			node := &Link{Keys: Keys{nodeKey, mirrorPublic}, End: new(Errands), KeepsFirst: true, Detour: relay.to(t.Context(), mirror), Alive: func() { pings.Add(1) }}
			running.Go(func() { node.Dial(t.Context(), out.to(t.Context(), mirror)) })
			running.Go(func() { mirror.DialBack(t.Context(), back.to(t.Context(), node)) })
			for i, step := range []struct {
				cut    bool
				within time.Duration
			}{{false, 10 * time.Second}, {true, 1600 * time.Millisecond}, {true, time.Minute}, {false, 12 * time.Second}, {true, 1600 * time.Millisecond}} {
				synctest.Wait()
				open.cut.Store(step.cut)
				pings.Store(0)
				time.Sleep(step.within)
				if synctest.Wait(); pings.Load() == 0 || node.isStraight() == step.cut || node.open.Load() != 1 || mirror.open.Load() != 1 {
					t.Fatalf("the mirror dials: %v, step %d: %d pings, %d connections of which %d straight", mirrorDials, i, pings.Load(), node.open.Load(), node.straight.Load())
				}
			}
		})
	}
}

func TestASilentLinkDrawsFewDialsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), silence)
		defer stop()
		w := new(watched)
		w.waitingSince.Store(new(time.Now()))
		var dials atomic.Int32
		new(Link).hangUpIfStale(ctx, tls.Client(w, nil), func(ctx context.Context) (net.Conn, error) {
			dials.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}, nil)
		if n := dials.Load(); n < 2 || n > 7 {
			t.Errorf("%d dials", n)
		}
	})
}
