package link

import (
	"errors"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
)

// A frame is the plaintext of one TLS record, which gives its length and its checksum.
//
//	| more (1 bit) | kind (7 bits) | up to maxPayload bytes of the message |
//
// more says that the message goes on in the next frame of the same lane.
// Frames of different lanes may alternate.
const (
	moreFlag = 0x80
	// crypto/tls keeps, for each link, a buffer as large as the largest record
	// that it has read. At this size that buffer stays within 2 KiB.
	maxPayload = 1400
	// MaxFrame is the size of the longest.
	MaxFrame = 1 + maxPayload
)

// Lanes, from the most urgent.
const (
	controlLane = iota
	searchLane
	longLane
	bulkLane
	laneCount
)

// An ask or an answer of over longFrom bytes goes in the long lane, if the peer reads that. Short ones then pass it, and it can be
// abandoned once it has begun, by an empty frame that says more. Its frames have the kind firstLongKind plus its own place in longKinds.
const (
	longFrom                = 32 << 10
	firstLongKind wire.Kind = 117
)

var longKinds = []wire.Kind{wire.Ask, wire.Answer, exchangeKind}

func isLongKind(kind wire.Kind) bool {
	return kind >= firstLongKind && int(kind-firstLongKind) < len(longKinds)
}

var lanes = [...]uint8{
	wire.Gossip: controlLane, wire.Witness: controlLane, wire.Register: controlLane,
	wire.Ask: searchLane, wire.Answer: searchLane,
	wire.Bulk: bulkLane,
}

func knownKind(kind wire.Kind) bool { return kind >= wire.Gossip && kind <= wire.LastKind }

// laneOf also gives the lanes of kinds that later releases add, so that their frames can be read and dropped.
func laneOf(kind wire.Kind) uint8 {
	if knownKind(kind) {
		return lanes[kind]
	}
	if isLongKind(kind) {
		return longLane
	}
	return [...]uint8{controlLane, searchLane, bulkLane}[kind%3]
}

// appendFrame appends the first frame of body, and returns what is left of it.
func appendFrame(dst []byte, kind wire.Kind, body []byte) (frame, rest []byte) {
	head, n := byte(kind), min(len(body), maxPayload)
	if n < len(body) {
		head |= moreFlag
	}
	return append(append(dst, head), body[:n]...), body[n:]
}

// ErrBadFrame ends a connection whose peer breaks the format.
var ErrBadFrame = errors.New("malformed frame")

// assembly holds one connection's unfinished messages, one for each lane.
type assembly struct {
	lanes [laneCount]struct {
		kind wire.Kind // zero when no message is unfinished
		body []byte
	}
	size int // of all of them
}

var assemblies = sync.Pool{New: func() any { return new(assembly) }}

// maxPooled is the largest buffer that is kept for the next message.
const maxPooled = 256 << 10

// add takes a frame of the given kind. If that ends a message it returns the
// body, which is valid until the next call.
func (a *assembly) add(kind wire.Kind, payload []byte, more bool) (body []byte, err error) {
	lane := &a.lanes[laneOf(kind)]
	if lane.kind != 0 && lane.kind != kind || len(lane.body)+len(payload) > wire.MaxBody {
		return nil, ErrBadFrame
	}
	lane.kind, lane.body = kind, appendDoubling(lane.body, payload)
	a.size += len(payload)
	if more {
		return nil, nil
	}
	body = lane.body
	a.size -= len(body)
	lane.kind, lane.body = 0, body[:0]
	if cap(body) > maxPooled {
		lane.body = nil
	}
	return body, nil
}

// abandon drops the unfinished message of a lane, and returns its size.
func (a *assembly) abandon(kind wire.Kind) int {
	lane := &a.lanes[laneOf(kind)]
	size := len(lane.body)
	lane.kind, lane.body, a.size = 0, nil, a.size-size
	return size
}

func (a *assembly) unfinished(kind wire.Kind) bool {
	return a != nil && a.lanes[laneOf(kind)].kind != 0
}

// appendDoubling is append, but that a long array grows by more than a quarter. So filling it makes garbage of its own size, and not of four times that.
func appendDoubling(dst, b []byte) []byte {
	if len(dst)+len(b) > cap(dst) {
		dst = slices.Grow(dst, max(len(b), len(dst), 4*maxPayload))
	}
	return append(dst, b...)
}
