package mirror

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// watched fails a read once nothing has moved for silence. So no message needs a time limit, however large.
type watched struct {
	net.Conn
	// reads is set for a lane, which may be idle. It then only counts the reads.
	reads *atomic.Uint64
	// waitingSince is nil unless a read is under way; see silentSince.
	waitingSince atomic.Pointer[time.Time]
	acked        atomic.Uint64 // as last seen
}

// upload is what the kernel knows of a connection's outgoing bytes. It is zero where that cannot be asked.
type upload struct {
	unsent, acked uint64
	lastAck       time.Time
}

// silentSince returns when the read that is under way began, or nil. A long message fills a thin uplink, which then loses the
// acknowledgements of the other machine's pings, so that TCP holds those back. Its own progress therefore counts as a sign too.
func (w *watched) silentSince() *time.Time {
	since, up := w.waitingSince.Load(), uploadOf(w.Conn)
	if moved := up.acked > w.acked.Swap(up.acked); moved && up.unsent > 0 && since != nil && up.lastAck.After(*since) {
		w.waitingSince.CompareAndSwap(since, &up.lastAck)
	}
	return w.waitingSince.Load()
}

func (w *watched) Read(p []byte) (n int, err error) {
	if w.reads != nil {
		defer w.reads.Add(1)
		return w.Conn.Read(p)
	}
	since := new(time.Now())
	w.waitingSince.Store(since)
	defer w.waitingSince.Store(nil)
	for {
		if err := w.SetReadDeadline(since.Add(silence)); err != nil {
			return 0, err
		}
		if n, err = w.Conn.Read(p); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		was := since
		if since = w.silentSince(); since == was {
			return n, err
		}
	}
}
