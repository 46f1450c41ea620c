package mirror

import (
	"errors"
	"math"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/store"
)

// Conn is one connection between a node and its mirror. Messages arrive in order, and none is lost unless all later ones are.
type Conn interface {
	// Send queues a message, which it may keep. It never blocks.
	Send(body []byte)
	// Close ends the connection once what is queued has been sent.
	Close()
}

// Port is where a core learns of its connections. What it is told waits for the next Tick. It is safe for concurrent use.
type Port struct {
	wake func()
	carrier

	mu     sync.Mutex
	events []event
}

// event is a new connection, a message on one, or with err its end.
type event struct {
	conn    Conn
	message *message
	err     error
}

// Opened says that a connection has been made, and that the other end has the right key.
func (p *Port) Opened(conn Conn) { p.post(event{conn: conn}) }

// Received takes a message.
func (p *Port) Received(conn Conn, body []byte) {
	m := new(message)
	if err := decoding.Unmarshal(body, m); err != nil {
		conn.Close()
		p.Closed(conn, err)
		return
	}
	switch {
	case m.Corrupt:
		p.Closed(conn, damageRefusal{refusal(m.Problem)})
	case m.Problem != "" && m.Welcome != nil:
		p.Closed(conn, takenRefusal{refusal(m.Problem), m.Welcome})
	case m.Problem != "":
		p.Closed(conn, refusal(m.Problem))
	case (m.Hello != nil || m.Welcome != nil) && !m.KeepsMarks:
		hangUp(conn, errTooOld)
		p.Closed(conn, errTooOld)
	case m.Register != nil:
		p.deliver(conn, m.Register)
	default:
		p.post(event{conn: conn, message: m})
	}
}

// Closed says that a connection has ended or, if conn is nil, could not be made.
func (p *Port) Closed(conn Conn, cause error) {
	p.stopCarrying(conn)
	p.post(event{conn: conn, err: cause})
}

func (p *Port) post(e event) {
	p.mu.Lock()
	p.events = append(p.events, e)
	p.mu.Unlock()
	p.wake()
}

func (p *Port) take() []event {
	p.mu.Lock()
	defer p.mu.Unlock()
	events := p.events
	p.events = nil
	return events
}

// refusal is the reason that the other side gave for ending a session.
type refusal string

func (r refusal) Error() string { return string(r) }

// damageRefusal is a refusal whose cause was vfs.ErrCorrupt.
type damageRefusal struct{ refusal }

func (damageRefusal) Unwrap() error { return vfs.ErrCorrupt }

// takenRefusal is errTaken, with the mirror's history and roster.
type takenRefusal struct {
	refusal
	welcome *welcome
}

func (t takenRefusal) Unwrap() error { return t.refusal }

var (
	errOutOfTurn = errors.New("a message came out of turn")
	errTooOld    = errors.New("one of this archive's two machines runs 0.4.0 or earlier, and the other a release after 0.5.0: bring the first to 0.5.0")
)

// The options are constant, so they give no error.
var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func send(conn Conn, m message) {
	if m.Hello != nil || m.Welcome != nil {
		m.Format, m.Pairs, m.KeepsMarks = store.Format, true, true
	}
	body, _ := cbor.Marshal(m) // fails only for a type that it cannot encode
	conn.Send(body)
}

// hangUp ends a session, and tells the other side why.
func hangUp(conn Conn, cause error) {
	send(conn, message{Problem: cause.Error(), Corrupt: errors.Is(cause, vfs.ErrCorrupt)})
	conn.Close()
}
