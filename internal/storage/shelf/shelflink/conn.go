// Package shelflink carries calls of shelves over TCP with mutual TLS. A connection has any number of calls open, and
// their replies come in any order.
//
//	frame:  | length of the body u32 | number of the call u64 | body |     little-endian; an empty body cancels the call
//
// The number is odd for a call that is unhurried: see shelf.Unhurried, and crowdedAt.
package shelflink

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/tuning"
	"tidewater/internal/storage/shelf"
)

const (
	protocol    = "tidewater-shelf/1"
	headerBytes = 12
	// maxBody holds the reply to the largest merge, which has 4 bytes for each doc.
	maxBody = 256 << 20
	// maxQueued is how many bytes may wait for a connection before it takes no more.
	maxQueued = 64 << 20
	// keptBuffer is the largest buffer that a connection keeps between writes.
	keptBuffer = 256 << 10
	// handshakeTime bounds a dial, and the handshake that follows.
	handshakeTime = 5 * time.Second
)

// keepAlive ends an idle connection within 20 s of when the other machine has gone.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 5 * time.Second, Count: 3}

// outbox is the frames that wait for a connection. Senders never block. On a quiet connection a sender writes its own
// frame, which wakes no other thread. On a busy one a goroutine writes, so that those which come together share a write.
type outbox struct {
	mu      sync.Mutex
	queued  []byte
	hurried bool // some of that must go at once
	ready   chan struct{}
	wroteAt time.Time
	linger  *time.Timer // runs while all that is queued is unhurried

	writing sync.Mutex // guards the rest, and the flushing of the socket
	conn    *tls.Conn  // or nil
	socket  *socket
	frames  []byte // that were written last
}

// A connection is quiet if it has had no write for quietAfter. A sender then writes up to ownBytes itself.
const quietAfter, ownBytes = 200 * time.Microsecond, 64 << 10

func newOutbox() outbox {
	linger := time.NewTimer(time.Hour)
	linger.Stop()
	return outbox{ready: make(chan struct{}, 1), linger: linger}
}

func isUnhurried(call uint64) bool { return call%2 == 1 }

// putCall is put for a call, or for its cancellation.
func (o *outbox) putCall(call uint64, body []byte) bool {
	now, wait := time.Now(), time.Duration(0)
	o.mu.Lock()
	if isUnhurried(call) && now.Sub(o.wroteAt) < shelf.CallLinger { // all connections then write at one wake-up
		wait = shelf.CallLinger - time.Duration(now.UnixNano())%shelf.CallLinger
	}
	o.mu.Unlock()
	return o.put(call, body, wait)
}

// put queues a frame that may wait so long for others, and reports false if there is no room. The caller then calls send, with no lock held.
func (o *outbox) put(call uint64, body []byte, wait time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	first, fits := len(o.queued) == 0, len(o.queued) < maxQueued && len(body) <= maxBody
	if fits {
		o.queued = append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(o.queued, uint32(len(body))), call), body...)
	}
	if wait <= 0 {
		o.hurried = true
	} else if first {
		o.linger.Reset(wait)
	}
	return fits
}

// send writes what must go at once, or has it written.
func (o *outbox) send() {
	o.mu.Lock()
	hurried, quiet := o.hurried, time.Since(o.wroteAt) >= quietAfter
	o.mu.Unlock()
	if hurried && (!quiet || !o.writeNow()) {
		signal(o.ready).Notify()
	}
}

// writeNow reports whether it has written all that was queued, for which it does not wait.
func (o *outbox) writeNow() (all bool) {
	if !o.writing.TryLock() {
		return false
	}
	defer o.writing.Unlock()
	if o.conn == nil || len(o.socket.unsent) > 0 || !o.take(ownBytes) {
		return false
	}
	_, err := o.conn.Write(o.frames)
	if err == nil {
		all, err = o.socket.flush(false)
	}
	if err != nil {
		_ = o.socket.Close()
	}
	return all
}

// take moves all that is queued to frames, unless that is over some bytes.
func (o *outbox) take(most int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queued) > most {
		return false
	}
	if o.frames, o.queued, o.hurried = o.queued, o.frames[:0], false; len(o.frames) > 0 {
		o.wroteAt = time.Now()
	}
	o.linger.Stop()
	return true
}

// writeAll writes what is queued, and any rest of a sender's own write.
func (o *outbox) writeAll() error {
	o.writing.Lock()
	defer o.writing.Unlock()
	o.take(math.MaxInt)
	for piece := range slices.Chunk(o.frames, ownBytes) {
		if len(piece) >= longTransfer {
			tuning.WakeMonitor()
		}
		if _, err := o.conn.Write(piece); err != nil {
			return err
		}
		if _, err := o.socket.flush(true); err != nil {
			return err
		}
	}
	if cap(o.frames) > keptBuffer {
		o.frames = nil
	}
	_, err := o.socket.flush(true)
	return err
}

// exchange writes the outbox to a connection and gives its frames to receive, until either fails. It closes the connection.
func (o *outbox) exchange(conn *tls.Conn, receive func(call uint64, body []byte)) error {
	o.writing.Lock()
	o.conn, o.socket = conn, conn.NetConn().(*socket)
	o.socket.endHandshake()
	o.writing.Unlock()
	var writing sync.WaitGroup
	defer writing.Wait()
	ended := make(chan struct{})
	defer close(ended)
	defer conn.NetConn().Close()
	writing.Go(func() {
		defer conn.NetConn().Close()
		for o.writeAll() == nil {
			select {
			case <-ended:
				return
			case <-o.ready:
			case <-o.linger.C:
			}
		}
	})
	in := bufio.NewReaderSize(conn, 16<<10)
	for header := make([]byte, headerBytes); ; {
		if _, err := io.ReadFull(in, header); err != nil {
			return err
		}
		size := binary.LittleEndian.Uint32(header)
		if size > maxBody {
			return errors.New("a frame is too long")
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(in, body); err != nil {
			return err
		}
		receive(binary.LittleEndian.Uint64(header[4:]), body)
	}
}

// signal is a shelf.Signal. It has room for one.
type signal chan struct{}

func (s signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

var timers = sync.Pool{New: func() any { return time.NewTimer(time.Hour) }}

func (s signal) Wait(d time.Duration) bool {
	timer := timers.Get().(*time.Timer)
	defer timers.Put(timer)
	defer timer.Stop()
	timer.Reset(d)
	select {
	case <-s:
		return true
	case <-timer.C:
		return false
	}
}
