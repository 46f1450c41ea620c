package link

import (
	"bytes"

	"tidewater/internal/transport/wire"
)

// Limits on what waits to be sent, in bytes, for each kind of message on each link.
const (
	// queueReserve is always there, whatever other peers have queued.
	queueReserve = 16 << 10
	// Beyond it a kind takes up to queueLimit, while all together hold under sharedLimit.
	queueLimit  = 4 << 20
	sharedLimit = 32 << 20
	// One message of any size is taken if none of its kind waits, while all together hold under hardLimit.
	hardLimit = 4 * wire.MaxBody
	// So is an answer behind up to answerLimit of others. A page may take megabytes, and
	// losing one costs its search the whole deadline; a paused peer asks for no more.
	answerLimit = wire.MaxBody
	// So is a note behind up to noteLimit of others, which is more than a sound pair's open exchanges can need.
	// A note that finds no room ends the connection.
	noteLimit = 3 * windowSize * maxLetter
	// messageCost is charged on top of a body, so that empty ones count too.
	messageCost = 64
)

// backlog is what one link has yet to send. A nil one is empty.
type backlog struct {
	lanes [laneCount][]message
	held  [len(lanes)]int // by account
}

type message struct {
	kind wire.Kind
	rest []byte
	cost int
}

// account is the kind, but that notes take the place of zero, which no message has.
func account(kind wire.Kind) wire.Kind { return kind % noteKind }

// hasRoom says whether a message may wait, given the bytes queued on all links.
func (b *backlog) hasRoom(kind wire.Kind, length int, total int64) bool {
	held := 0
	if b != nil {
		held = b.held[account(kind)]
	}
	cost := length + messageCost
	total += int64(cost)
	anySize := held == 0 || kind == wire.Answer && held <= answerLimit || kind == noteKind && held <= noteLimit
	return held+cost <= queueReserve || held+cost <= queueLimit && total <= sharedLimit || anySize && total <= hardLimit
}

// push queues a copy of body, and returns its cost.
func (b *backlog) push(kind wire.Kind, body []byte) int {
	lane, cost := &b.lanes[laneOf(kind)], len(body)+messageCost
	*lane = append(*lane, message{kind, bytes.Clone(body), cost})
	b.held[account(kind)] += cost
	return cost
}

// appendFrame appends the next frame of the most urgent lane, if there is one.
// freed is the cost of the message, if that frame ends it.
func (b *backlog) appendFrame(dst []byte) (frame []byte, freed int) {
	for i, lane := range b.lanes {
		if len(lane) == 0 {
			continue
		}
		first := &lane[0]
		if frame, first.rest = appendFrame(dst, first.kind, first.rest); len(first.rest) == 0 {
			b.held[account(first.kind)] -= first.cost
			freed, *first, b.lanes[i] = first.cost, message{}, lane[1:]
		}
		return frame, freed
	}
	return dst, 0
}

func (b *backlog) size() (total int) {
	for _, held := range b.held {
		total += held
	}
	return total
}
