package port

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/port/delivery"
)

// grace is how long after its deadline a reply may still begin. The rest of the 100 ms that are promised is for the standby.
const grace = 50 * time.Millisecond

// Standby makes a true reply that has no records. It may be called at any time and from any goroutine, so it takes no lock of the node.
type Standby func(http.Header) (status int, body []byte)

// Timed is the writer of a reply that has a deadline. Once it has a standby, a reply leaves on time whatever its handler waits for.
type Timed struct {
	http.ResponseWriter
	request *http.Request
	alarm   *delivery.Alarm // nil if the request came through another server
	// From arrived the reply is due after deadline, which is zero until that is known.
	arrived  time.Time
	deadline time.Duration
	noticed  time.Time // when the first was set
	status   int
	begun    bool // the header has been passed on
	// Under TLS the start of the reply is held back until it can all be encrypted at once.
	holds bool
	held  []byte
}

// NewTimed returns the writer that a handler must use in place of w, and End.
func NewTimed(w http.ResponseWriter, r *http.Request) *Timed {
	t := &Timed{ResponseWriter: w, request: r}
	if c := connOf(r); c != nil {
		t.alarm, t.holds = c.out.NewAlarm(c.secure), c.secure != nil
	}
	return t
}

// Due sets the deadline of a request that was received so, and the standby. A request that is first seen after its deadline still
// gets the grace, since a refusal by its handler keeps the connection.
func (t *Timed) Due(received arrival.Receipt, deadline time.Duration, standby Standby) {
	from := received.Start(deadline)
	changed := !from.Equal(t.arrived) || deadline != t.deadline
	if t.arrived, t.deadline = from, deadline; t.noticed.IsZero() {
		t.noticed = time.Now()
	}
	if t.Hold(standby); t.alarm != nil && changed {
		t.alarm.Set(clock.Later(from.Add(deadline), t.noticed).Add(grace))
	}
}

// Hold replaces the standby by a better one.
func (t *Timed) Hold(standby Standby) {
	if t.alarm == nil {
		return
	}
	r, arrived, deadline := t.request, t.arrived, t.deadline
	t.alarm.Hold(func() []byte {
		header := http.Header{"Date": {time.Now().UTC().Format(http.TimeFormat)}}
		status, body := standby(header)
		noteLateness(header, arrived, deadline)
		reply := http.Response{
			StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Request: r, Close: true,
			Header: header, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
		}
		var whole bytes.Buffer
		_ = reply.Write(&whole) // a buffer takes all
		return whole.Bytes()
	})
}

// noteLateness lets a client tell a slow node from a slow way.
func noteLateness(header http.Header, arrived time.Time, deadline time.Duration) {
	if took := time.Since(arrived); deadline > 0 && took > deadline {
		header.Set("Server-Timing", fmt.Sprint("total;dur=", took.Milliseconds()))
	}
}

// WriteHeader only notes the status. The header is written with the first bytes, so that it has the time of those.
func (t *Timed) WriteHeader(status int) { t.status = status }

func (t *Timed) Write(p []byte) (int, error) {
	if t.holds && len(t.held)+len(p) <= delivery.MaxGathered {
		t.held = append(t.held, p...)
		return len(p), nil
	}
	if err := t.begin(); err != nil {
		return 0, err
	}
	return t.ResponseWriter.Write(p)
}

// begin passes on the header, and all that was held back.
func (t *Timed) begin() (err error) {
	if t.begun {
		return nil
	}
	if t.holds && !t.alarm.Begin() {
		return net.ErrClosed
	}
	noteLateness(t.Header(), t.arrived, t.deadline)
	t.ResponseWriter.WriteHeader(max(t.status, http.StatusOK))
	if len(t.held) > 0 {
		_, err = t.ResponseWriter.Write(t.held)
	}
	t.begun, t.holds, t.held = true, false, nil
	return err
}

// FlushError is for http.ResponseController.
func (t *Timed) FlushError() error {
	if err := t.begin(); err != nil {
		return err
	}
	return http.NewResponseController(t.ResponseWriter).Flush()
}

// Unwrap is too.
func (t *Timed) Unwrap() http.ResponseWriter { return t.ResponseWriter }

// End sends what is left of the reply. It returns how long after the deadline the first bytes reached the socket, and whether they were the standby's.
func (t *Timed) End() (overdue time.Duration, rang bool) {
	_ = t.FlushError() // a client that has left cannot be told
	began := time.Now()
	if t.alarm != nil {
		began, rang = t.alarm.Stop()
	}
	if t.deadline == 0 {
		return 0, rang
	}
	return began.Sub(t.arrived) - t.deadline, rang
}
