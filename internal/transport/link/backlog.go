package link

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/wire"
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
	// So is a message of the link's own behind up to ownLimit of others. One that finds no room ends the connection.
	// A circuit's data may take half of that, and beyond it only the circuit ends.
	ownLimit = 32 << 20
	// messageCost is charged on top of a body, so that empty ones count too.
	messageCost = 64
)

// backlog is what one link has yet to send. A nil one is empty.
type backlog struct {
	lanes [laneCount][]waiting
	held  [len(lanes)]int // by account
}

type waiting struct {
	message
	since time.Duration
	cost  int
}

// late reports whether it is a request or a reply that has passed its deadline.
func (w *waiting) late(now time.Duration) bool { return w.within != 0 && now-w.since >= w.within }

// account is the kind, but that the link's own share the place of zero, which no message has.
func account(kind wire.Kind) wire.Kind {
	if kind >= circuitKind {
		return 0
	}
	return kind
}

// takesData says whether a chunk of a circuit's data may wait.
func (b *backlog) takesData(total int64) bool {
	return b == nil || b.held[account(circuitKind)] <= ownLimit/2 && total <= hardLimit/2
}

// hasRoom says whether a message may wait, given the bytes queued on all links.
func (b *backlog) hasRoom(kind wire.Kind, length int, total int64) bool {
	held := 0
	if b != nil {
		held = b.held[account(kind)]
	}
	cost := length + messageCost
	total += int64(cost)
	anySize := held == 0 || kind == wire.Answer && held <= answerLimit || account(kind) == 0 && held <= ownLimit
	return held+cost <= queueReserve || held+cost <= queueLimit && total <= sharedLimit || anySize && total <= hardLimit
}

// push queues a copy of a message, and returns its cost.
func (b *backlog) push(now time.Duration, out message) int {
	lane, cost := &b.lanes[out.lane()], len(out.body)+messageCost
	out.body = bytes.Clone(out.body)
	*lane = append(*lane, waiting{out, now, cost})
	b.held[account(out.kind)] += cost
	return cost
}

// first returns the oldest message of the most urgent lane. The backlog must not be empty.
func (b *backlog) first() *waiting {
	return &b.lanes[slices.IndexFunc(b.lanes[:], func(lane []waiting) bool { return len(lane) > 0 })][0]
}

// remove takes a message out of a lane, and returns its cost.
func (b *backlog) remove(lane uint8, i int) int {
	queue := b.lanes[lane]
	gone := queue[i]
	copy(queue[1:], queue[:i])
	queue[0], b.lanes[lane] = waiting{}, queue[1:]
	b.held[account(gone.kind)] -= gone.cost
	return gone.cost
}

// abandon removes a request if it is there, and returns its cost.
func (b *backlog) abandon(r wire.Request) int {
	for _, lane := range [...]uint8{laneOf(r.Purpose.Kind()), longLane} {
		i := slices.IndexFunc(b.lanes[lane], func(w waiting) bool { return w.role == isRequest && w.use == use(r.Purpose) && w.name == r.ID })
		if i >= 0 {
			return b.remove(lane, i)
		}
	}
	return 0
}

func (b *backlog) size() (total int) {
	for _, held := range b.held {
		total += held
	}
	return total
}
