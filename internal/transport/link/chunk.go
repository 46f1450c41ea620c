package link

import (
	"encoding/binary"
	"time"

	"tidewater/internal/base/wire"
)

// A chunk is one thing that the two ends of a connection say to each other. A datagram holds a run of them, and so
// does a message of one of the link's own kinds. A type that is unknown is skipped. Here v is a uvarint.
//
//	| type u8 | length v | value |
type chunkType uint8

const (
	requestChunk chunkType = iota + 1 // a piece; see below
	replyChunk                        // a piece
	letterChunk                       // a piece
	againChunk                        // number v | try u8 | a bit for each piece of the reply that has come
	statusChunk                       // number v | status u8
	pingChunk                         // the sender's time v | any padding
	pongChunk                         // that time v | its arrival, by this end's clock v | held v | 1 if it came from a strange address
	loadChunk                         // the uplink's bytes a second v | the percentage used u8

	// These come only in a datagram that is not in an envelope.
	forwardChunk   // to v | a datagram
	forwardedChunk // a datagram

	// These come only on the stream.
	noticeChunk  // the fields of a greeting that can change
	dialMeChunk  // nothing
	dialledChunk // 1 if the dial reached this machine
	openChunk    // circuit v | the far machine v | service u8 | 0 to the relay, 1 from it
	dataChunk    // circuit v | bytes
	creditChunk  // circuit v | bytes v
	closeChunk   // circuit v

	missedChunk // the number v of a request that was given up with none of its reply
)

// The link's own kinds of message. Each falls in the lane that laneOf gives any unknown kind.
const (
	circuitKind  wire.Kind = 121 // the search lane
	controlKind  wire.Kind = 123 // the control lane
	exchangeKind wire.Kind = 124 // the search lane
)

func holdsChunks(kind wire.Kind) bool {
	return kind == circuitKind || kind == controlKind || kind == exchangeKind
}

// appendChunk appends a chunk whose value is some numbers and then some bytes. A u8 under 128 is written like a v.
func appendChunk(dst []byte, t chunkType, tail []byte, numbers ...uint64) []byte {
	return append(appendChunkHead(dst, t, len(tail), numbers...), tail...)
}

// appendChunkHead leaves it to the caller to append the bytes.
func appendChunkHead(dst []byte, t chunkType, tail int, numbers ...uint64) []byte {
	head := make([]byte, 0, 64)
	for _, n := range numbers {
		head = binary.AppendUvarint(head, n)
	}
	return append(binary.AppendUvarint(append(dst, byte(t)), uint64(len(head)+tail)), head...)
}

// Times are sent in microseconds.
func micros(d time.Duration) uint64 { return uint64(max(d, 0) / time.Microsecond) }

// maxMicros is 35 years, so sums of times do not overflow.
const maxMicros = 1 << 50

func readTime(r *wire.Reader) time.Duration {
	return time.Duration(r.Int(maxMicros)) * time.Microsecond
}

func readMachine(r *wire.Reader) wire.MachineID { return wire.MachineID(r.Int(1<<32 - 1)) }

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// piece is part or all of a request or a reply, or one letter of a reply:
//
//	| kind u8 | number v | try u8 | time v | place | bytes |
//	place, of a whole body:  0
//	       of a piece:       the body's length v | index v
//	       of a letter:      the count of letters v | index v
//
// A reply has the number of its request, and the try that it answers. In a request, time is what is left until
// the deadline, or zero for none. In a reply it is how long the replier has had that try.
type piece struct {
	form   chunkType
	kind   wire.Kind
	try    uint8
	number uint64
	time   time.Duration
	// total is the body's length, or the count of letters.
	total, index int
	bytes        []byte
}

const (
	// pieceHead is the most that a piece's chunk takes beyond its bytes.
	pieceHead = 26
	// Longer bodies take the stream. A reply leaves a fast line in one burst, which the asker's line and socket must hold.
	maxRequest = 48 << 10
	maxReply   = 128 << 10
	// maxTry is the highest that a try is numbered. Later ones repeat it.
	maxTry = 7
)

func (p *piece) cut() cut { return cut{length: p.total, size: len(p.bytes)} }

// parsePiece reports false for one that no member would send.
func parsePiece(form chunkType, value []byte) (p piece, ok bool) {
	r := wire.NewReader(value)
	p = piece{form: form, kind: wire.Kind(r.Byte()), number: r.Uvarint(), try: uint8(r.Int(maxTry)), time: readTime(&r), total: r.Int(maxReply)}
	placed := p.total > 0
	if placed {
		p.index = r.Int(setSize - 1)
	}
	switch p.bytes = r.Take(r.Len()); {
	case r.Err() != nil:
		return p, false
	case form == letterChunk:
		return p, p.index < p.total && p.total <= wire.MaxLetters
	case !placed:
		p.total = len(p.bytes)
		return p, true
	}
	c := p.cut()
	return p, c.size > 0 && c.size < c.length && c.count() <= maxPieces && p.index < c.count()+c.groups() && (form == replyChunk || c.length <= maxRequest)
}

// status is what a replier says of a request in place of its reply.
type status uint8

const (
	working   status = iota // it has come, and the reply is not made, or has yet to leave
	streamed                // it has come, and any reply is an ordinary message on the stream
	recovered               // likewise, but it came only when it was chased
	forgotten               // its reply was sent, and is no longer kept
)
