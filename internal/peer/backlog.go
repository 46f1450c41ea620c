package peer

import (
	"bytes"

	"tidewater/internal/wire"
)

// Limits on what waits to be sent, in bytes.
const (
	// laneReserve is every lane's own, whatever other peers have queued.
	laneReserve = 16 << 10
	// Beyond it a lane takes up to laneLimit, while all together hold under sharedLimit.
	laneLimit   = 4 << 20
	sharedLimit = 32 << 20
	// An empty lane takes one message of any size, while all together hold under hardLimit.
	hardLimit = 4 * wire.MaxBody
	// messageCost is charged on top of a body, so that empty ones count too.
	messageCost = 64
)

// backlog is what one link has yet to send. A nil one is empty.
type backlog struct {
	lanes [laneCount]struct {
		messages []message
		size     int
	}
}

type message struct {
	kind wire.Kind
	rest []byte
	cost int
}

// hasRoom says whether a message may wait, given the bytes queued on all links.
func (b *backlog) hasRoom(kind wire.Kind, length int, total int64) bool {
	held := 0
	if b != nil {
		held = b.lanes[laneOf[kind]].size
	}
	cost := length + messageCost
	total += int64(cost)
	return held+cost <= laneReserve || held+cost <= laneLimit && total <= sharedLimit || held == 0 && total <= hardLimit
}

// push queues a copy of body, and returns its cost.
func (b *backlog) push(kind wire.Kind, body []byte) int {
	lane, cost := &b.lanes[laneOf[kind]], len(body)+messageCost
	lane.messages = append(lane.messages, message{kind, bytes.Clone(body), cost})
	lane.size += cost
	return cost
}

// appendFrame appends the next frame of the most urgent lane, if there is one.
// freed is the cost of the message, if that frame ends it.
func (b *backlog) appendFrame(dst []byte) (frame []byte, freed int) {
	for i := range b.lanes {
		lane := &b.lanes[i]
		if len(lane.messages) == 0 {
			continue
		}
		first := &lane.messages[0]
		if frame, first.rest = appendFrame(dst, first.kind, first.rest); len(first.rest) == 0 {
			freed, *first = first.cost, message{}
			lane.messages, lane.size = lane.messages[1:], lane.size-freed
		}
		return frame, freed
	}
	return dst, 0
}

func (b *backlog) size() (total int) {
	for i := range b.lanes {
		total += b.lanes[i].size
	}
	return total
}
