// Package shelflink carries calls of shelves over TCP with mutual TLS. A connection has any number of calls open, and
// their replies come in any order.
//
//	frame:  | length of the body u32 | number of the call u64 | body |     little-endian; an empty body cancels the call
//
// The number is odd for a call that is shelf.Unhurried.
package shelflink

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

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

// outbox is the frames that wait for a connection. Senders never block, and those that come together share a write.
type outbox struct {
	mu      sync.Mutex
	queued  []byte
	ready   chan struct{}
	wroteAt time.Time
	linger  *time.Timer // runs while all that is queued is unhurried
}

func newOutbox() outbox {
	return outbox{ready: make(chan struct{}, 1), linger: time.NewTimer(time.Hour)}
}

// put reports false if there is no room.
func (o *outbox) put(call uint64, body []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	first, fits := len(o.queued) == 0, len(o.queued) < maxQueued && len(body) <= maxBody
	if fits {
		o.queued = append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(o.queued, uint32(len(body))), call), body...)
	}
	if wait := shelf.Linger - time.Since(o.wroteAt); call%2 == 0 || wait <= 0 {
		signal(o.ready).Notify()
	} else if first {
		o.linger.Reset(wait)
	}
	return fits
}

// take returns all that is queued, and reuses the memory of an earlier result.
func (o *outbox) take(earlier []byte) (frames []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if frames, o.queued = o.queued, earlier[:0]; len(frames) > 0 {
		o.wroteAt = time.Now()
	}
	o.linger.Stop()
	return frames
}

// exchange writes the outbox to a connection and gives its frames to receive, until either fails. It closes the connection.
func (o *outbox) exchange(conn *tls.Conn, receive func(call uint64, body []byte)) error {
	var writing sync.WaitGroup
	defer writing.Wait()
	ended := make(chan struct{})
	defer close(ended)
	defer conn.NetConn().Close()
	writing.Go(func() {
		defer conn.NetConn().Close()
		for frames := []byte(nil); ; {
			select {
			case <-ended:
				return
			case <-o.ready:
			case <-o.linger.C:
			}
			frames = o.take(frames)
			if _, err := conn.Write(frames); err != nil {
				return
			}
			if cap(frames) > keptBuffer {
				frames = nil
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
