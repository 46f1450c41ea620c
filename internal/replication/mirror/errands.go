package mirror

import (
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
)

// Errand is a kind of request that either machine of an archive may make of the other. Errands have a link of their own,
// so that a large one holds up no entry of the log. A message on it is:
//
//	| errand u8 | number of the call uvarint | body |
type Errand uint8

// The errands, after the two kinds of reply.
const (
	replied Errand = iota
	failed         // the body is the text of an error
	stageFile
	giveUpFile
	// Forward has the leader serve a client's write.
	Forward
	// TellTime reads the other machine's clock.
	TellTime
	// ShareTokens gives a mirror the tokens of its node.
	ShareTokens
	// ShareTiers reads the word filters of the machine that signs the manifests.
	ShareTiers
	// AskOfClient asks whether the client of a forwarded write is still connected.
	AskOfClient
	errandKinds
)

// ErrUnlinked fails an errand that was not sent.
var ErrUnlinked = errors.New("the archive's other machine is not connected")

var errLinkLost = errors.New("the link to the archive's other machine was lost")

// Handler serves an errand. It may keep the body, must not block, and calls reply once.
type Handler func(body []byte, reply func([]byte, error))

// Errands is one machine's end of that link. The zero value is ready, and it is safe for concurrent use.
type Errands struct {
	mu       sync.Mutex
	conn     Conn // nil between connections
	links    uint64
	last     uint64
	calls    map[uint64]func([]byte, error)
	handlers [errandKinds]Handler
}

// Handle sets the handler of an errand, or with nil has it fail.
func (e *Errands) Handle(errand Errand, h Handler) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.handlers[errand] = h
}

// Link returns the number of the present connection, or zero if there is none.
func (e *Errands) Link() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.conn == nil {
		return 0
	}
	return e.links
}

// socket returns that of the present connection, or nil.
func (e *Errands) socket() net.Conn {
	e.mu.Lock()
	defer e.mu.Unlock()
	if out, ok := e.conn.(*outbox); ok {
		return out.socket
	}
	return nil
}

// Upload returns the bytes that the connection has delivered, and whether more are known to wait for the line.
func (e *Errands) Upload() (delivered uint64, more bool) {
	up := uploadOf(e.socket())
	return up.acked, up.unsent > 0
}

// Call sends the parts of a request. Done is called once, with the reply or when the connection ends, and must not block.
func (e *Errands) Call(errand Errand, done func([]byte, error), parts ...[]byte) {
	e.mu.Lock()
	conn := e.conn
	if e.last++; conn != nil {
		e.calls[e.last] = done
	}
	number := e.last
	e.mu.Unlock()
	if conn == nil {
		done(nil, ErrUnlinked)
		return
	}
	sendErrand(conn, errand, number, parts...)
}

func sendErrand(conn Conn, errand Errand, number uint64, parts ...[]byte) {
	conn.Send(slices.Concat(append([][]byte{binary.AppendUvarint([]byte{byte(errand)}, number)}, parts...)...))
}

// Opened implements Endpoint. The connection takes the place of any other.
func (e *Errands) Opened(conn Conn) { e.replace(func(Conn) bool { return true }, conn) }

// Closed implements Endpoint.
func (e *Errands) Closed(conn Conn, _ error) {
	e.replace(func(old Conn) bool { return old == conn }, nil)
}

func (e *Errands) replace(ends func(old Conn) bool, next Conn) {
	e.mu.Lock()
	old, calls := e.conn, e.calls
	if !ends(old) {
		e.mu.Unlock()
		return
	}
	e.conn, e.calls, e.links = next, map[uint64]func([]byte, error){}, e.links+1
	e.mu.Unlock()
	if old != nil {
		old.Close()
	}
	for _, number := range slices.Sorted(maps.Keys(calls)) {
		calls[number](nil, errLinkLost)
	}
}

// Received implements Endpoint.
func (e *Errands) Received(conn Conn, message []byte) {
	r := wire.NewReader(message)
	errand, number := Errand(r.Byte()), r.Uvarint()
	body := r.Take(r.Len())
	var done func([]byte, error)
	var handle Handler
	e.mu.Lock()
	current := conn == e.conn && r.Err() == nil
	if current && errand <= failed {
		done = e.calls[number]
		delete(e.calls, number)
	} else if errand < errandKinds {
		handle = e.handlers[errand]
	}
	e.mu.Unlock()
	reply := func(body []byte, err error) {
		if err != nil {
			sendErrand(conn, failed, number, []byte(err.Error()))
		} else {
			sendErrand(conn, replied, number, body)
		}
	}
	switch {
	case done != nil && errand == failed:
		done(nil, refusal(body))
	case done != nil:
		done(body, nil)
	case !current || errand <= failed:
	case handle == nil:
		reply(nil, errors.New("the archive's other machine is not ready"))
	default:
		handle(body, reply)
	}
}
