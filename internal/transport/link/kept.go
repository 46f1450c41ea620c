package link

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// A reply is kept for at least keepReplies, which allows for a chase that TCP has to send twice.
	keepReplies = 2 * time.Second
	// maxKept bounds the bytes of replies in that time. The rest take the stream.
	maxKept = 8 << 20
	// spareKept is the room that a generation holds on to after a burst.
	spareKept = 48 << 10
)

// replies keeps those sent lately as datagrams, in case they are asked for again. Its two generations take
// turns, so it needs no timer and makes no garbage.
type replies struct {
	mu         sync.Mutex
	young, old generation
}

type generation struct {
	began  time.Duration
	list   []keptReply
	bodies []byte
}

type keptReply struct {
	to         *Conn
	number     uint64
	sent       time.Duration // when its last datagram left
	expires    time.Duration // as in a parcel
	start, end int32
	kind       wire.Kind
	form       chunkType
	dropped    bool // some of it never left
}

// keep reports false if there is no room.
func (r *replies) keep(k keptReply, body []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := &r.young
	if k.sent-g.began >= keepReplies {
		spare := r.old
		if clear(spare.list); cap(spare.bodies) > max(4*len(g.bodies), spareKept) { // a burst is over
			spare = generation{}
		}
		r.old, r.young = r.young, generation{k.sent, spare.list[:0], spare.bodies[:0]}
	}
	start := len(g.bodies)
	if start+len(body)+len(g.list)*messageCost > maxKept {
		return false
	}
	g.bodies = appendDoubling(g.bodies, body)
	k.start, k.end = int32(start), int32(len(g.bodies))
	g.list = append(g.list, k)
	return true
}

// find returns a copy of a reply.
func (r *replies) find(to *Conn, number uint64) (found keptReply, body []byte, ok bool) {
	r.visit(to, number, func(k *keptReply, kept []byte) { found, body, ok = *k, slices.Clone(kept), true })
	return found, body, ok
}

func (r *replies) noteSent(to *Conn, number uint64, now time.Duration, dropped bool) {
	r.visit(to, number, func(k *keptReply, _ []byte) { k.sent, k.dropped = now, dropped })
}

func (r *replies) visit(to *Conn, number uint64, f func(k *keptReply, body []byte)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, g := range [...]*generation{&r.young, &r.old} {
		for i := len(g.list) - 1; i >= 0; i-- {
			if k := &g.list[i]; k.to == to && k.number == number {
				f(k, g.bodies[k.start:k.end])
				return
			}
		}
	}
}
