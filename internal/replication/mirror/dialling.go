package mirror

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
)

// A link has three ways, each with its own loop, so that one that hangs holds up no other. The node dials the mirror's
// address. The mirror dials the node's. And while neither has a connection, the node calls through a relay. A straight
// connection takes the place of a relayed one.

const (
	// A node that has no session tries again after a pause that doubles from minPause. Writes are refused meanwhile, so
	// it stops at maxPause while the mirror cannot be reached. It goes on to refusedPause while sessions end at once.
	minPause     = 100 * time.Millisecond
	maxPause     = 400 * time.Millisecond
	refusedPause = 3 * time.Second
	// detourAfter is the start that a straight dial has over a relayed one.
	detourAfter = minPause * 3 / 2
)

// Dialer reaches the other machine. It gives up by itself, ConnectTimeout after it has an address.
type Dialer func(context.Context) (net.Conn, error)

// A connection through a relay has this Network in its addresses.
const relayedNetwork = "circuit"

func isRelayed(conn net.Conn) bool { return conn.RemoteAddr().Network() == relayedNetwork }

func (k *Link) isStraight() bool { return k.straight.Load() > 0 }

// awaitEnd returns when the link's present connection has ended, or ctx has. It reports whether there was one.
func (k *Link) awaitEnd(ctx context.Context) bool {
	present := k.present.Load()
	if present == nil {
		return false
	}
	select {
	case <-present.ended:
	case <-ctx.Done():
	}
	return true
}

// DialBack is Dial for a mirror. It begins only once the node has failed to connect for a while, as to a mirror behind NAT.
func (k *Link) DialBack(ctx context.Context, dial Dialer) {
	for clock.Sleep(ctx, refusedPause/2) {
		if k.isStraight() {
			k.awaitEnd(ctx)
		} else {
			_ = k.dialOnce(ctx, dial) // the node reports why the two do not meet
		}
	}
}

// Dial keeps the link connected until ctx ends.
func (k *Link) Dial(ctx context.Context, dial Dialer) {
	var calling sync.WaitGroup
	defer calling.Wait()
	if k.Detour != nil {
		calling.Go(func() { k.dialDetours(ctx) })
	}
	for pause := minPause; ctx.Err() == nil; pause *= 2 {
		for k.isStraight() && clock.Sleep(ctx, maxPause) {
		}
		began := time.Now()
		switch err := k.dialOnce(ctx, dial); {
		case err != nil && k.Up(), errors.Is(err, errHandshake) && k.protocols()[0] == errandsProtocol: // release 0.3.0 has none
			pause = min(pause, pingEvery)
		case err != nil:
			k.End.Closed(nil, err)
			pause = min(pause, maxPause)
		case time.Since(began) > refusedPause:
			pause = minPause
		default:
			pause = min(pause, refusedPause)
		}
		clock.Sleep(ctx, pause)
	}
}

func (k *Link) dialDetours(ctx context.Context) {
	for pause := detourAfter; clock.Sleep(ctx, pause); {
		began := time.Now()
		if !k.awaitEnd(ctx) {
			_ = k.dialOnce(ctx, k.Detour) // the straight dial reports why the two do not meet
		}
		if pause = min(2*pause, refusedPause); time.Since(began) > refusedPause {
			pause = detourAfter
		}
	}
}

func (k *Link) dialOnce(ctx context.Context, dial Dialer) error {
	var dialing sync.WaitGroup
	defer dialing.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	name := newLabel().Link
	first, err := k.connect(ctx, dial, label{name, false})
	if err != nil {
		return err
	}
	var ls *lanes
	if hasLanes(first) && !isRelayed(first) {
		ls = newLanes(ctx, hangUp)
		dialing.Go(func() { ls.dial(func() (*tls.Conn, error) { return k.connect(ctx, dial, label{name, true}) }) })
		dialing.Go(func() { k.hangUpIfStale(ctx, first, dial, hangUp) })
	}
	k.carry(first, ls)
	return nil
}

var errNeedless = errors.New("the link has another connection by now")

// connect makes a connection, which is closed when ctx ends.
func (k *Link) connect(ctx context.Context, dial Dialer, l label) (*tls.Conn, error) {
	raw, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	if _, err := raw.Write([]byte{Preamble}); err != nil {
		return nil, err
	}
	conn, err := k.Keys.secure(ctx, raw, tls.Client, k.protocols()...)
	switch {
	case err != nil || !hasLanes(conn):
		return conn, err
	case isRelayed(conn) && !l.Lane && k.Up():
		return nil, errNeedless
	}
	return conn, binary.Write(conn, binary.LittleEndian, l)
}

// hangUpIfStale ends a straight connection whose other end can be reached although nothing comes from it. After a cut, TCP may wait
// for seconds before it sends again, where a new connection works at once. It returns when ctx ends. Dial may be nil.
func (k *Link) hangUpIfStale(ctx context.Context, conn *tls.Conn, dial Dialer, hangUp func()) {
	const probeEvery, grace = 150 * time.Millisecond, 100 * time.Millisecond
	w := conn.NetConn().(*watched)
	probe := func(way Dialer, since *time.Time) {
		if ctx.Err() != nil { // which is also what frees the places of the unanswered dials
			return
		}
		probing, end := context.WithCancel(ctx)
		_, err := k.connect(probing, way, label{newLabel().Link, true}) // a lane of no link
		// A machine that was only paused sends on the old connection too.
		if end(); err == nil && clock.Sleep(ctx, grace) && w.silentSince() == since {
			hangUp()
		}
	}
	var probing sync.WaitGroup
	defer probing.Wait()
	// The kernel repeats each unanswered dial every second, so one second's worth find a healed way as soon as more would.
	// More would only help to keep a slow network full.
	var dialling errgroup.Group
	dialling.SetLimit(int(time.Second/probeEvery) + 1)
	defer func() { _ = dialling.Wait() }()
	var calling sync.Mutex // a relay takes only so many circuits
	for pause := overdue; clock.Sleep(ctx, pause); {
		since := w.silentSince()
		if pause = overdue; since != nil {
			pause -= time.Since(*since)
		}
		if pause > 0 {
			continue
		}
		if pause = probeEvery; dial != nil {
			dialling.TryGo(func() error { probe(dial, since); return nil })
		}
		if k.Detour != nil && calling.TryLock() {
			probing.Go(func() {
				defer calling.Unlock()
				probe(k.Detour, since)
			})
		}
	}
}
