package planner

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"tidewater/internal/base/memory"
	"tidewater/internal/search/ask"
	"tidewater/internal/transport/wire"
)

// A request's ID is its search's serial number, then its index in that search.
const (
	callBits = 24
	callMask = 1<<callBits - 1
)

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

	mu      sync.Mutex
	awaited []wire.MachineID // by the index of the request
	events  []event
}

// await notes who may answer the search's next request.
func (in *inbox) await(from wire.MachineID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.awaited = append(in.awaited, from)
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
	case len(payload) > ask.MaxHits: // no sound member sends so much
		e.reply.Status = ask.Failed
	case in.memory.Take(len(payload)):
		e.reply.Payload = bytes.Clone(payload)
	default:
		e.noRoom = true
	}
	in.awaited[index] = replied
	in.postLocked(e)
	return true
}

// close makes the inbox take no more replies, so that its account is not charged once the search is over.
func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.awaited = nil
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
	events, in.events = in.events, spare[:0]
	return events
}
