package delivery

import (
	"crypto/tls"
	"sync"
	"time"
)

// Alarm owns the deadline of one reply. At its time it sends a standby and hangs up, unless the reply has begun. It waits
// for nothing that the request's handler may hold. Whichever of the two first takes the connection writes, and the other does not.
//
// Without TLS the reply takes it just before its first system call. Bytes that are encrypted cannot be left out, so under
// TLS it must call Begin before that.
type Alarm struct {
	w      *Writer
	secure *tls.Conn     // nil without TLS
	sent   chan struct{} // closed once the standby has left; made when it rings

	mu      sync.Mutex // never held over a wait for the node
	timer   *time.Timer
	standby func() []byte
	taken   time.Time // by either
	ahead   int       // how many bytes BeginReply has sent
}

// NewAlarm returns that of the connection's next reply, which must be stopped. Secure is the TLS above the writer, or nil.
func (w *Writer) NewAlarm(secure *tls.Conn) *Alarm {
	a := &Alarm{w: w, secure: secure}
	w.alarm.Store(a)
	return a
}

// Set says when it rings.
func (a *Alarm) Set(at time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.timer == nil {
		a.timer = time.AfterFunc(time.Until(at), a.ring)
	} else {
		a.timer.Reset(time.Until(at))
	}
}

// Hold replaces the standby. It makes a whole reply of HTTP that has no records, in another goroutine.
func (a *Alarm) Hold(standby func() []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.standby = standby
}

func (a *Alarm) ring() {
	a.mu.Lock()
	standby, ahead := a.standby, a.ahead
	if !a.taken.IsZero() || standby == nil {
		a.mu.Unlock()
		return
	}
	a.taken, a.sent = time.Now(), make(chan struct{})
	a.mu.Unlock()
	defer close(a.sent)
	// A client that has left cannot be told. The connection ends, since its next request would wait for the handler.
	if a.secure != nil {
		_, _ = a.secure.Write(standby())
		_ = a.secure.CloseWrite()
	} else {
		_, _ = a.w.writeStandby(standby()[ahead:])
	}
	_ = a.w.conn.CloseWrite()
}

func (w *Writer) writeStandby(p []byte) (int, error) {
	n, err := w.conn.Write(p)
	w.out.written.Add(int64(n))
	return n, err
}

// take reports whether the reply has the connection. It holds for no alarm.
func (a *Alarm) take() bool {
	if a == nil {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.taken.IsZero() {
		a.taken = time.Now()
	}
	return a.sent == nil
}

// takeBeneath is take for bytes at the socket. Under TLS whoever has encrypted them has the connection already.
func (a *Alarm) takeBeneath() bool { return a == nil || a.secure != nil || a.take() }

func (a *Alarm) hasRung() bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.sent != nil
}

// sendAhead sends the byte with which both replies begin, unless the standby has left.
func (a *Alarm) sendAhead(send func() int) (n int) {
	if a == nil {
		return send()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.sent == nil {
		n = send()
		a.ahead += n
	}
	return n
}

// Begin takes the connection for a reply under TLS, and reports whether it has. If the reply's permit has ended, the alarm rings at once.
func (a *Alarm) Begin() bool {
	a.w.mu.Lock()
	permit := a.w.permit
	a.w.mu.Unlock()
	if permit != nil && !permit.Use(func(time.Time) int { return 0 }) {
		a.ring()
	}
	return a.take()
}

// Stop follows the last write of the reply. It returns when that or the standby began to leave, and whether it was the standby.
func (a *Alarm) Stop() (began time.Time, rang bool) {
	if rang = !a.take(); a.timer != nil {
		a.timer.Stop()
	}
	if rang {
		<-a.sent // and the alarm stays, so that nothing more is written
	} else {
		a.w.alarm.Store(nil)
	}
	return a.taken, rang
}
