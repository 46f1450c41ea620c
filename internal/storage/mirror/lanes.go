package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// One TCP connection carries at most its window in each round trip: 4 MiB on Linux, or 34 MB/s as measured at 80 ms.
// So at its first long message a link gets lanes, which are further connections that the node dials. A long message
// then leaves only its length on the link's first connection, with the bit inLanes set. Its bytes go in pieces to each
// lane in turn. The reader takes them in the same order, so messages stay in order.
const (
	laneCount = 16
	// longMessage is the least size that goes in lanes, and pieceSize the most of it that one takes at a time.
	longMessage, pieceSize = 64 << 10, 512 << 10
	inLanes                = 1 << 31
)

// label is what a dialler sends first on each connection: the link's name, and 0 or the number of a lane.
type label struct {
	link linkName
	lane byte
}

type linkName [16]byte

func newLinkName() (name linkName) {
	_, _ = rand.Read(name[:]) // never fails
	return name
}

func (l label) bytes() []byte { return append(l.link[:], l.lane) }

func readLabel(conn io.Reader) (label, error) {
	var b [len(linkName{}) + 1]byte
	_, err := io.ReadFull(conn, b[:])
	return label{linkName(b[:]), b[len(b)-1]}, err
}

// lanes is the further connections of one link.
type lanes struct {
	ctx    context.Context // ends with the link
	hangUp func()
	wanted chan struct{} // closed at the first long message
	want   func()
	all    chan struct{} // closed once every lane is connected

	mu     sync.Mutex
	conns  [laneCount]net.Conn
	joined int

	out [laneCount]outbox
	// The next lane to write to and to read from. Each belongs to one goroutine.
	writing, reading int
}

func newLanes(ctx context.Context, hangUp func()) *lanes {
	ls := &lanes{ctx: ctx, hangUp: hangUp, wanted: make(chan struct{}), all: make(chan struct{})}
	ls.want = sync.OnceFunc(func() { close(ls.wanted) })
	for i := range ls.out {
		ls.out[i].due = make(chan struct{}, 1)
	}
	return ls
}

// dial connects the lanes once they are wanted, and returns when the link has ended. If one cannot be had, the link goes on without.
func (ls *lanes) dial(connect func(lane byte) (net.Conn, error)) {
	select {
	case <-ls.ctx.Done():
		return
	case <-ls.wanted:
	}
	var group errgroup.Group
	for lane := range byte(laneCount) {
		group.Go(func() error {
			conn, err := connect(lane + 1)
			if err != nil {
				return err
			}
			return ls.carry(lane+1, conn)
		})
	}
	_ = group.Wait()
}

// carry makes conn a lane, and writes to it until the link ends. The caller closes it then.
func (ls *lanes) carry(number byte, conn net.Conn) error {
	lane := int(number) - 1
	ls.mu.Lock()
	free := lane < laneCount && ls.conns[lane] == nil
	if free {
		ls.conns[lane] = conn
		if ls.joined++; ls.joined == laneCount {
			close(ls.all)
		}
	}
	ls.mu.Unlock()
	if !free {
		return errOutOfTurn
	}
	for out := &ls.out[lane]; ; {
		select {
		case <-ls.ctx.Done():
			return nil
		case <-out.due:
		}
		pieces, _ := out.take()
		if _, err := (*net.Buffers)(&pieces).WriteTo(conn); err != nil {
			ls.hangUp()
			return nil //nolint:nilerr // the link reports its end
		}
	}
}

// send queues a message in the lanes, and reports false if it is short or they are not all connected. The lanes may be nil.
func (ls *lanes) send(body []byte) bool {
	if ls == nil || len(body) < longMessage {
		return false
	}
	select {
	case <-ls.all:
	default:
		ls.want()
		return false
	}
	for ; len(body) > 0; ls.writing = (ls.writing + 1) % laneCount {
		n := min(len(body), pieceSize)
		ls.out[ls.writing].Send(body[:n])
		body = body[n:]
	}
	return true
}

// receive fills body from the lanes.
func (ls *lanes) receive(body []byte) error {
	if ls == nil {
		return errOutOfTurn
	}
	select {
	case <-ls.all:
	case <-ls.ctx.Done():
		return ls.ctx.Err()
	case <-time.After(silence):
		return errors.New("a further connection of the link has not arrived")
	}
	for ; len(body) > 0; ls.reading = (ls.reading + 1) % laneCount {
		n := min(len(body), pieceSize)
		if _, err := io.ReadFull(ls.conns[ls.reading], body[:n]); err != nil {
			return err
		}
		body = body[n:]
	}
	return nil
}
