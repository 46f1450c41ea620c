// Package forward hands a client's write to the machine that leads its archive, and brings the reply back.
//
// The request takes along when it arrived. The leader orders it among its own by that, so one whose client has given up
// cannot undo a later write, however long either machine or the link has held it. The sender may therefore give up at any time.
package forward

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/bug"
	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/writeorder"
	"tidewater/internal/replication/mirror"
)

// quiet is how long the other machine may send nothing, not even its ping of each second, before a write stops waiting for it.
const quiet = 2 * time.Second

var errSilent = errors.New("the archive's other machine, which has the lead, has stopped answering")

// Request is a client's write.
type Request struct {
	Method, URI string
	Header      http.Header
	Body        []byte
	// Base is the address by which the client reached its machine.
	Base string
	// Serial names the client's connection, or is zero.
	Serial uint64
	// It arrived no earlier than NotBefore on the receiver's clock, and at least Waited before it was sent.
	NotBefore, Waited time.Duration
	// Number is by what the receiver can ask after the client. 0.4.0 gives none.
	Number uint64
	// Clock names the process whose clock that is.
	Clock uint64

	// At the receiver:
	arrived   arrival.Window
	receiver  *Forwarder
	connected time.Time // the client had not hung up by then
	contended bool
}

// Reply is the leader's.
type Reply struct {
	Status int
	Header http.Header
	Body   []byte
	// Contended is as for a writeorder.Origin.
	Contended bool
}

// Forwarder is one machine's end. It is safe for concurrent use.
type Forwarder struct {
	errands *mirror.Errands
	name    uint64
	began   time.Time
	silence func() time.Duration
	givenUp atomic.Uint64
	other   otherClock
	clients sync.Map // the writeorder.Origin of each request that awaits its reply, by Number
}

// New returns a Forwarder that serves no request yet. Silence says how long nothing has come from the other machine.
func New(errands *mirror.Errands, silence func() time.Duration) *Forwarder {
	f := &Forwarder{errands: errands, silence: silence, name: rand.Uint64(), began: time.Now()}
	errands.Handle(mirror.TellTime, func(_ []byte, reply func([]byte, error)) {
		reply(cbor.Marshal(reading{Clock: f.name, Time: time.Since(f.began)}))
	})
	errands.Handle(mirror.AskOfClient, f.tellOfClient)
	return f
}

// Linked reports whether there is a connection to the other machine.
func (f *Forwarder) Linked() bool { return f.errands.Link() != 0 }

// Send has the other machine serve a request. After an error it may have been written.
func (f *Forwarder) Send(req Request, arrived arrival.Window, from writeorder.Origin) (*Reply, error) {
	theirs, err := f.readClock()
	if err != nil {
		return nil, err
	}
	req.Clock, req.NotBefore, req.Waited = theirs.Clock, theirs.atLeast(arrived.Earliest), time.Since(arrived.Latest)
	req.Number = rand.Uint64()
	f.clients.Store(req.Number, from)
	defer f.clients.Delete(req.Number)
	if req.Serial = from.Serial(); req.Serial != 0 {
		// The receiver takes requests with one serial to be served one after the other. That ends with any that is given up.
		req.Serial = (req.Serial ^ f.name ^ f.givenUp.Load()<<32) | 1<<63
	}
	reply := new(Reply)
	if err = f.call(mirror.Forward, req, reply); err != nil {
		f.givenUp.Add(1)
	} else if reply.Contended {
		from.Contended()
	}
	return reply, err
}

func (f *Forwarder) call(errand mirror.Errand, request, reply any) error {
	body, err := cbor.Marshal(request)
	if err != nil {
		return err
	}
	done := make(chan func() error, 1)
	f.errands.Call(errand, func(body []byte, err error) {
		done <- func() error {
			if err != nil {
				return err
			}
			return decoding.Unmarshal(body, reply)
		}
	}, body)
	for wait := quiet; wait > 0; wait = quiet - f.silence() {
		select {
		case outcome := <-done:
			return outcome()
		case <-time.After(wait):
		}
	}
	return errSilent
}

// The options are constant, so they give no error. A header or a path need not be UTF-8.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

type key struct{}

// Of returns what the other machine sent, or nil for a request that came straight from its client.
func Of(r *http.Request) *Request {
	req, _ := r.Context().Value(key{}).(*Request)
	return req
}

// Origin returns the place of a received request in the order of writes.
func (req *Request) Origin() (arrival.Window, writeorder.Origin) {
	return req.arrived, origin{req: req}
}

type origin struct {
	writeorder.Unknown
	req *Request
}

func (o origin) Serial() uint64 { return o.req.Serial }
func (o origin) Contended()     { o.req.contended = true }

// HungUpBy is true unless the sender has seen the client since.
func (o origin) HungUpBy(t time.Time) bool { return o.req.connected.Before(t) }

func (o origin) Recheck() bool {
	asked, connected := time.Now(), false
	if o.req.receiver.call(mirror.AskOfClient, o.req.Number, &connected) != nil || !connected {
		return false
	}
	o.req.connected = asked
	return true
}

func (f *Forwarder) tellOfClient(body []byte, reply func([]byte, error)) {
	var number uint64
	if err := decoding.Unmarshal(body, &number); err != nil {
		reply(nil, err)
		return
	}
	from, waits := f.clients.Load(number)
	reply(cbor.Marshal(waits && !from.(writeorder.Origin).HungUpBy(time.Now())))
}

// Serve gives the other machine's requests to a handler.
func (f *Forwarder) Serve(h http.Handler) {
	f.errands.Handle(mirror.Forward, func(body []byte, reply func([]byte, error)) {
		received := time.Now()
		go func() { reply(f.serve(h, body, received)) }()
	})
}

func (f *Forwarder) serve(h http.Handler, body []byte, received time.Time) (_ []byte, err error) {
	defer bug.Contain(&err)
	req := &Request{receiver: f}
	if err := decoding.Unmarshal(body, req); err != nil {
		return nil, err
	}
	if req.Clock != f.name {
		return nil, errors.New("the archive's other machine has just restarted")
	}
	req.arrived = arrival.Window{Earliest: f.began.Add(req.NotBefore), Latest: received.Add(-req.Waited), Noticed: received}
	r, err := http.NewRequestWithContext(context.WithValue(context.Background(), key{}, req), req.Method, req.URI, nil)
	if err != nil {
		return nil, err
	}
	r.Header, r.Body, r.ContentLength = req.Header, io.NopCloser(bytes.NewReader(req.Body)), int64(len(req.Body))
	w := &recorder{Reply{Status: http.StatusOK, Header: http.Header{}}}
	h.ServeHTTP(w, r)
	w.reply.Contended = req.contended
	return cbor.Marshal(w.reply)
}

// recorder keeps a reply in memory.
type recorder struct{ reply Reply }

func (w *recorder) Header() http.Header    { return w.reply.Header }
func (w *recorder) WriteHeader(status int) { w.reply.Status = status }

func (w *recorder) Write(p []byte) (int, error) {
	w.reply.Body = append(w.reply.Body, p...)
	return len(p), nil
}

func (*recorder) SetReadDeadline(time.Time) error  { return nil }
func (*recorder) SetWriteDeadline(time.Time) error { return nil }
