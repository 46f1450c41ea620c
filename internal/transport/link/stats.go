package link

import (
	"sync/atomic"

	"tidewater/internal/base/wire"
)

// Stats is a snapshot of a Core's gauges and counters.
type Stats struct {
	// Up, Down and Cold count the other members by the state of their link.
	Up, Down, Cold int
	// Handshakes counts the connections that are between TLS and their first frame.
	Handshakes int
	// QueuedBytes wait to be sent, and AssemblingBytes are of messages that have partly arrived.
	QueuedBytes, AssemblingBytes int64

	// Sent lists the purposes for which anything has been sent.
	Sent []Traffic
	// Received counts messages, by wire.Kind.
	Received [wire.LastKind + 1]uint64
	// Dropped counts the messages that Send refused.
	Dropped uint64
	// Connected counts connections made, and Crossed the ones given up for the peer's own dial.
	Connected, Crossed uint64
	// Dials counts those that were sent, FailedDials also those that a jam forbade, and Breaks the connections that failed or that the peer closed.
	Dials, FailedDials, Breaks uint64
	// Jammed counts the servers that are, Jams how often one has become so, and Shed the messages that were dropped for it.
	Jammed     int
	Jams, Shed uint64
	// Refused counts the incoming connections that did not prove a member's key.
	Refused uint64
	// Violations counts the connections closed for bad framing or for taking too much memory.
	Violations uint64
	// Exchanged counts the requests sent as datagrams, Retried their further tries as datagrams, and Chased those
	// that were repeated on the stream. Lost counts those whose first try, or its reply, did not come.
	Exchanged, Retried, Chased, Lost uint64
	// Late counts the requests and replies that the pacer dropped, since they would have missed their deadlines.
	Late uint64
	// Uplink is the bytes a second at which the pacer sends, or zero for no limit.
	Uplink int64
	// Lossless says that the network is found to lose next to nothing.
	Lossless bool

	// Reach says whether this machine can be dialled. If not, Homes are the relays that take datagrams for it.
	Reach Reach
	Homes []wire.MachineID
	// Relayed counts those of Up whose connections pass through a relay, and Carried the circuits that this machine relays.
	Relayed, Carried int
	// RelayRefused counts the envelopes and circuits that it turned away for its limit.
	RelayRefused uint64
}

type counters struct {
	sent                                                          traffic
	queued, assembling, hops                                      atomic.Int64
	received                                                      [wire.LastKind + 1]atomic.Uint64
	dropped, connected, crossed, failedDials, refused, violations atomic.Uint64
	dials, breaks, jams, shed                                     atomic.Uint64
	exchanged, retried, chased, lost, late, relayRefused          atomic.Uint64
}

// Stats reads the gauges and counters.
func (m *Core) Stats() Stats {
	s := Stats{
		Sent: m.sent.read(), Handshakes: m.handshakes.count(), QueuedBytes: m.queued.Load() + m.pacer.parcels.Load(), AssemblingBytes: m.assembling.Load(), Dropped: m.dropped.Load(),
		Connected: m.connected.Load(), Crossed: m.crossed.Load(), FailedDials: m.failedDials.Load(),
		Dials: m.dials.Load(), Breaks: m.breaks.Load(), Jams: m.jams.Load(), Shed: m.shed.Load(),
		Refused: m.refused.Load(), Violations: m.violations.Load(),
		Exchanged: m.exchanged.Load(), Chased: m.chased.Load(), Lost: m.lost.Load(), Retried: m.retried.Load(), Late: m.late.Load(), Uplink: m.pacer.rate.Load(),
		Lossless: m.credit.lossless(),
		Reach:    m.reach.verdict(), Homes: m.standing.Load().homes, Carried: int(m.hops.Load() / 2), RelayRefused: m.relayRefused.Load(),
	}
	for kind := range s.Received {
		s.Received[kind] = m.received[kind].Load()
	}
	for _, server := range m.table.Load().servers {
		s.Jammed += int(bit(server.is(jammed)))
	}
	for _, l := range m.table.Load().links {
		if l == nil || !l.id.IsFirst() {
			continue
		}
		switch l.state() {
		case wire.Up:
			s.Up++
			s.Relayed += int(bit(l.relayed.Load()))
		case wire.Down:
			s.Down++
		case wire.Cold:
			s.Cold++
		}
	}
	return s
}
