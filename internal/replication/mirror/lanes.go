package mirror

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// One TCP connection carries at most its window in each round trip: 4 MiB on Linux, or 34 MB/s as measured at 80 ms.
// So once a link has carried fastBytes in a second it gets lanes, which are further connections that the node dials. A long
// message then leaves only its length on the link's first connection, with the bit inLanes set. Its bytes go in numbered pieces,
// each to whichever lane is free, and the reader puts them in order.
//
//	piece: | number u32 | length u32 | bytes |
const (
	laneCount = 16
	// A slower link gains nothing by lanes, and would lose a piece in each whenever it broke.
	fastBytes = 4 << 20
	// longMessage is the least size that goes in lanes, and pieceSize the most of it that one takes at a time.
	longMessage, pieceSize = 64 << 10, 512 << 10
	inLanes                = 1 << 31
	// unsentLimit is how much the kernel may queue for a lane beyond what is on its way. A slow lane thus holds few pieces back.
	unsentLimit = 128 << 10
)

// label is what a dialler sends first on each connection: the link's name, and whether this is a lane of it.
type label struct {
	Link [16]byte
	Lane bool
}

func newLabel() (l label) {
	_, _ = rand.Read(l.Link[:]) // never fails
	return l
}

// lanes is the further connections of one link.
type lanes struct {
	ctx    context.Context // ends with the link
	hangUp func()
	wanted chan struct{} // closed once the link has proved fast
	want   func()
	open   atomic.Bool   // one is connected
	reads  atomic.Uint64 // from their sockets

	mu      sync.Mutex
	since   time.Time // when counted was zero
	counted int
	unsent  [][]byte
	taken   uint32            // the number of unsent[0]
	arrived map[uint32][]byte // the cores' windows bound it
	// due and got each wake one goroutine, after a change of unsent or of arrived.
	due, got chan struct{}

	next uint32 // the piece that receive needs
}

func newLanes(ctx context.Context, hangUp func()) *lanes {
	ls := &lanes{
		ctx: ctx, hangUp: hangUp, wanted: make(chan struct{}),
		arrived: map[uint32][]byte{}, due: make(chan struct{}, 1), got: make(chan struct{}, 1),
	}
	ls.want = sync.OnceFunc(func() { close(ls.wanted) })
	return ls
}

// count notes a message that the first connection has carried. The lanes may be nil.
func (ls *lanes) count(body []byte) {
	if ls == nil || len(body) < longMessage {
		return
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if time.Since(ls.since) > time.Second {
		ls.since, ls.counted = time.Now(), 0
	} else if ls.counted += len(body); ls.counted >= fastBytes {
		ls.want()
	}
}

// dial connects the lanes once they are wanted, and returns when the link has ended. It goes on without any that cannot be had.
func (ls *lanes) dial(connect func() (*tls.Conn, error)) {
	select {
	case <-ls.ctx.Done():
		return
	case <-ls.wanted:
	}
	var carrying sync.WaitGroup
	for range laneCount {
		carrying.Go(func() {
			if conn, err := connect(); err == nil {
				ls.carry(conn)
			}
		})
	}
	carrying.Wait()
}

// carry makes conn a lane until the link ends, when the caller must close it. A lane that breaks ends the link.
func (ls *lanes) carry(conn *tls.Conn) {
	socket := conn.NetConn().(*watched)
	socket.reads = &ls.reads
	limitUnsent(socket)
	ls.open.Store(true)
	var writing sync.WaitGroup
	writing.Go(func() {
		defer ls.hangUp()
		ls.writeAll(conn)
	})
	if socket.SetReadDeadline(time.Time{}) == nil {
		ls.readAll(conn)
	}
	ls.hangUp()
	writing.Wait()
}

// limitUnsent only gains speed, so it may fail.
func limitUnsent(socket *watched) {
	if conn, ok := socket.Conn.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimit)
			})
		}
	}
}

type pieceHeader struct{ Number, Length uint32 }

func (ls *lanes) writeAll(conn io.Writer) {
	for {
		select {
		case <-ls.ctx.Done():
			return
		case <-ls.due:
		}
		if number, piece := ls.take(); piece != nil {
			if binary.Write(conn, binary.LittleEndian, pieceHeader{number, uint32(len(piece))}) != nil {
				return
			}
			if _, err := conn.Write(piece); err != nil {
				return
			}
		}
	}
}

// take returns the next piece to send, or nil, and wakes another lane for the rest.
func (ls *lanes) take() (number uint32, piece []byte) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if len(ls.unsent) == 0 {
		return 0, nil
	}
	number, piece, ls.unsent[0] = ls.taken, ls.unsent[0], nil
	if ls.taken, ls.unsent = number+1, ls.unsent[1:]; len(ls.unsent) > 0 {
		signal(ls.due)
	}
	return number, piece
}

func (ls *lanes) readAll(conn io.Reader) {
	for h := (pieceHeader{}); binary.Read(conn, binary.LittleEndian, &h) == nil && h.Length <= pieceSize; {
		piece := make([]byte, h.Length)
		if _, err := io.ReadFull(conn, piece); err != nil {
			return
		}
		ls.mu.Lock()
		ls.arrived[h.Number] = piece
		ls.mu.Unlock()
		signal(ls.got)
	}
}

// send queues a message in the lanes, and reports false if it is short or none is connected. The lanes may be nil.
func (ls *lanes) send(body []byte) bool {
	if ls == nil || len(body) < longMessage || !ls.open.Load() {
		return false
	}
	ls.mu.Lock()
	ls.unsent = slices.AppendSeq(ls.unsent, slices.Chunk(body, pieceSize))
	ls.mu.Unlock()
	signal(ls.due)
	return true
}

// receive returns the next message from the lanes, which may be nil.
func (ls *lanes) receive(size int) (body []byte, err error) {
	if ls == nil {
		return nil, errOutOfTurn
	}
	for len(body) < size {
		piece, err := ls.await()
		if err != nil || len(piece) == size {
			return piece, err
		}
		body = append(slices.Grow(body, size-len(body)), piece...)
	}
	return body, nil
}

// await returns the next piece. It fails once no lane has been read for silence.
func (ls *lanes) await() ([]byte, error) {
	for {
		reads := ls.reads.Load()
		ls.mu.Lock()
		piece, ok := ls.arrived[ls.next]
		delete(ls.arrived, ls.next)
		ls.mu.Unlock()
		if ok {
			ls.next++
			return piece, nil
		}
		select {
		case <-ls.got:
		case <-ls.ctx.Done():
			return nil, errors.New("a connection of the link has broken")
		case <-time.After(silence):
			if ls.reads.Load() == reads {
				return nil, errors.New("a connection of the link has gone silent")
			}
		}
	}
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
