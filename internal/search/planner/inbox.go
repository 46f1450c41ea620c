package planner

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport/ask"
)

// A request's ID is its search's serial number, then its index in that search.
const (
	callBits = 24
	callMask = 1<<callBits - 1
)

// trayProofs is the most bytes of proofs whose memory is reused. It is enough for a search with an area.
const trayProofs = 64 << 10

// replied replaces the machine's id in inbox.awaited once its reply has come.
const replied wire.MachineID = math.MaxUint32

// event is a reply, or the news that a link broke.
type event struct {
	from     wire.MachineID
	reply    ask.Reply
	linkDown bool
	noRoom   bool // the reply's payload was discarded for lack of memory
}

// inbox holds what arrives for a search between its steps. It takes one reply to each request, from the
// machine that was asked, so that nobody can fill it or answer for another. It is safe for concurrent use.
type inbox struct {
	wake   func()
	memory *memory.Account
	opened time.Duration // no request of its search is older

	mu sync.Mutex
	tray
}

// tray is an inbox's memory, which the next search reuses.
type tray struct {
	awaited []wire.MachineID // by the index of the request
	probes  []bool           // by the same
	events  []event
	proofs  []byte // the payloads of the replies to probes. Those of others may outlive the search
}

// await notes who may answer the search's next request.
func (in *inbox) await(from wire.MachineID, probe bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.awaited, in.probes = append(in.awaited, from), append(in.probes, probe)
}

// awaits reports whether a request has had no reply.
func (in *inbox) awaits(index int) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.awaited[index] != replied
}

// postReply keeps a copy of a reply if it was awaited, and reports whether it was.
func (in *inbox) postReply(from wire.MachineID, reply ask.Reply) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	index := int(reply.ID & callMask)
	if index >= len(in.awaited) || in.awaited[index] != from {
		return false
	}
	e, payload := event{from: from, reply: reply}, reply.Payload
	switch e.reply.Payload = nil; {
	case reply.Size() > ask.MaxHits: // no sound member sends so much
		e.reply.Status = ask.Failed
	case !in.memory.Take(reply.Size()):
		e.noRoom = true
	case in.probes[index] && len(in.proofs)+len(payload) <= trayProofs:
		in.proofs = append(in.proofs, payload...)
		e.reply.Payload = in.proofs[len(in.proofs)-len(payload):]
	default:
		e.reply.Payload = bytes.Clone(payload)
	}
	in.awaited[index] = replied
	in.postLocked(e)
	return true
}

// close makes the inbox take no more replies, so that its account is not charged once the search is over.
// It returns the emptied tray.
func (in *inbox) close() (t tray) {
	in.mu.Lock()
	defer in.mu.Unlock()
	t, in.tray = tray{in.awaited[:0], in.probes[:0], emptied(in.events), in.proofs[:0]}, tray{}
	return t
}

func (in *inbox) postLinkDown(peer wire.MachineID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if slices.Contains(in.awaited, peer) {
		in.postLocked(event{from: peer, linkDown: true})
	}
}

func (in *inbox) postLocked(e event) {
	if in.events = append(in.events, e); len(in.events) == 1 {
		in.wake()
	}
}

// take returns the events so far. The inbox reuses spare's memory for the next ones.
func (in *inbox) take(spare []event) (events []event) {
	in.mu.Lock()
	defer in.mu.Unlock()
	events, in.events = in.events, emptied(spare)
	return events
}
