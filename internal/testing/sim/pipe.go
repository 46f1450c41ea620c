package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/wire"
	"tidewater/internal/replication/mirror"
)

// As on a real link to a mirror, a connection ends after pipeSilence, and a node that has none dials again within redialAfter.
const pipeSilence, redialAfter = 5 * time.Second, time.Second

var errPipe = errors.New("the connection is broken")

// pipe is one end of a connection between a node and its mirror. It implements mirror.Conn.
type pipe struct {
	process *process
	port    *mirror.Port
	other   *pipe
	ended   func() // called once, after the port has been told

	closed, told bool
	lost         bool          // a message was, and so are all later ones
	heardAt      time.Duration // when the other end was last able to send a ping
	arrival      time.Duration // of the last message sent
	incoming     []*parcel
}

// parcel is a message, or with no body the end of the connection.
type parcel struct {
	body []byte
	// writes are those on the sender's disk, if that is a running node's. Its mirror holds the first of them.
	writes []*Write
}

// dial connects a port of the process to a mirror after a wait, and again whenever the connection ends.
func (p *process) dial(m *Node, port *mirror.Port, wait time.Duration) {
	w := p.node.world
	again := func() { p.dial(m, port, w.upTo(redialAfter)) }
	w.after(wait+2*w.delay(p.node, m), p, func() {
		if !m.Running() || w.cut(p.node, m) || w.cut(m, p.node) {
			port.Closed(nil, errPipe)
			again()
			return
		}
		near := &pipe{process: p, port: port, ended: again, heardAt: w.now}
		near.other = &pipe{process: m.process, port: &m.process.mirror.Follower.Port, other: near, ended: func() {}, heardAt: w.now}
		for _, end := range []*pipe{near.other, near} {
			end.process.pipes = append(end.process.pipes, end)
			end.port.Opened(end)
			end.watch()
		}
	})
}

// cut reports whether what one of a node and its mirror sends is lost to the other.
func (w *World) cut(from, to *Node) bool {
	_, cut := w.cuts[between(from, to)]
	n, m := from, to
	if from.of != nil {
		n, m = to, from
	}
	return cut || jamBetween(from, to).noStreams || n.hidden(m, wire.Ask) && !cmp.Or(n.twin, n).sharesMirror
}

// watch ends the connection here once nothing has come for too long.
func (e *pipe) watch() {
	w := e.process.node.world
	w.after(time.Second, e.process, func() {
		if from := e.other; !from.process.paused && !from.process.dead && !from.lost && !from.closed && !w.cut(from.process.node, e.process.node) {
			e.heardAt = w.now
		}
		if w.now-e.heardAt > pipeSilence {
			e.end()
		} else if !e.told {
			e.watch()
		}
	})
}

func (e *pipe) end() {
	if e.Close(); !e.told {
		e.told = true
		e.port.Closed(e, errPipe)
		e.ended()
	}
}

func (e *pipe) Send(body []byte) {
	next := &parcel{body: e.process.node.world.carried(body)}
	if e.process.Member != nil && !opensOrEnds(body) {
		next.writes = slices.Clip(e.process.node.disk.writes)
	}
	e.post(next)
}

// opensOrEnds reports whether a message only greets, or says why its session ends.
func opensOrEnds(body []byte) bool {
	var m struct {
		Problem string          `cbor:"1,keyasint"`
		Hello   cbor.RawMessage `cbor:"2,keyasint"`
	}
	return cbor.Unmarshal(body, &m) == nil && (m.Problem != "" || m.Hello != nil)
}

func (e *pipe) Close() {
	if e.closed {
		return
	}
	e.post(new(parcel))
	e.closed = true
	e.process.node.world.after(0, e.process, e.end)
}

func (e *pipe) post(next *parcel) {
	w, to := e.process.node.world, e.other
	if e.lost = e.lost || w.cut(e.process.node, to.process.node); e.closed || e.lost || e.process.dead && next.body != nil {
		return
	}
	delay := w.delay(e.process.node, to.process.node) + w.upTo(w.Weather.Jitter)
	if w.chance(w.Weather.Loss) {
		delay += w.upTo(time.Second) // it is sent again
	}
	if j := jamBetween(e.process.node, to.process.node); j != (jam{}) {
		if delay += w.upTo(j.delay); w.chance(j.loss) {
			delay += w.upTo(time.Second)
		}
	}
	e.arrival, to.incoming = max(e.arrival, w.now+delay), append(to.incoming, next)
	w.after(e.arrival-w.now, to.process, to.receive)
}

func (e *pipe) receive() {
	next := e.incoming[0]
	switch e.incoming = e.incoming[1:]; {
	case next.body == nil:
		e.end()
	case !e.closed:
		if next.writes != nil {
			e.process.node.disk.writes = next.writes
		}
		e.port.Received(e, next.body)
	}
}

// hangUp closes the connections of a process that has died.
func (p *process) hangUp() {
	for _, e := range p.pipes {
		e.Close()
	}
}
