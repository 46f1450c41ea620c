package link

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"time"

	"tidewater/internal/transport/wire"
)

// A letter is a request or a reply as it travels outside the stream:
//
//	| kind u8 | held u32 | body |    (all numbers here are little endian)
//
// held is the microseconds between the arrival of a request and its reply, and zero in a request.
// A letter is cut into pieces of one size, the last padded with zeros, and each piece is a datagram:
//
//	| sender u32 | number u40 | dialler (1 bit), reply (1 bit), index (6 bits) | letter's length u16 | piece | tag (16) |
//
// The first twelve bytes are the nonce under which AES-GCM encrypts the piece. The key is exported from
// the pair's TLS connection and ends with it. dialler says which end encrypted, so the ends share no nonce.
// A reply has the number of its request. The pieces are dealt in turn into groups of up to groupSize,
// and may be followed by one more for each group: the exclusive or of its pieces, called its parity.
const (
	letterHead = 5
	headerSize = 12
	overhead   = headerSize + 16

	diallerFlag = 0x80
	replyFlag   = 0x40
	indexMask   = 0x3f
	maxNumber   = 1<<40 - 1

	// A letter goes out at once, with no regard for congestion, so it is no longer than a page of 100 short records.
	maxLetter = 48 << 10
	maxPiece  = 16 << 10
	maxPieces = 48
	groupSize = 4
	// MaxDatagrams is the most that one letter takes, parities included.
	MaxDatagrams = maxPieces + maxPieces/groupSize
	// MaxDatagram is the size of the longest.
	MaxDatagram = overhead + maxPiece
)

type letter struct {
	kind wire.Kind // zero in a trial and its reply
	held time.Duration
	body []byte
}

func parseLetter(b []byte) letter {
	return letter{wire.Kind(b[0]), time.Duration(binary.LittleEndian.Uint32(b[1:])) * time.Microsecond, b[letterHead:]}
}

// label names a letter on its connection.
type label struct {
	number uint64
	reply  bool
}

type header struct {
	label
	from          wire.MachineID
	dialler       bool
	index, length int
}

func (h header) append(dst []byte) []byte {
	flags := uint64(h.index)
	if h.dialler {
		flags |= diallerFlag
	}
	if h.reply {
		flags |= replyFlag
	}
	dst = binary.LittleEndian.AppendUint32(dst, uint32(h.from))
	return binary.LittleEndian.AppendUint64(dst, h.number|flags<<40|uint64(h.length)<<48)
}

// parseHeader reports false for a datagram that no member would send.
func parseHeader(datagram []byte) (h header, ok bool) {
	size := len(datagram) - overhead
	if size <= 0 {
		return h, false
	}
	rest, flags := binary.LittleEndian.Uint64(datagram[4:]), datagram[9]
	h = header{
		label: label{rest & maxNumber, flags&replyFlag != 0}, from: wire.MachineID(binary.LittleEndian.Uint32(datagram)),
		dialler: flags&diallerFlag != 0, index: int(flags & indexMask), length: int(rest >> 48),
	}
	count := divideUp(h.length, size)
	return h, h.length >= max(size, letterHead) && h.length <= maxLetter && count <= maxPieces && h.index < count+divideUp(count, groupSize)
}

func divideUp(a, b int) int { return (a + b - 1) / b }

// packet is scratch space for one letter.
type packet struct {
	plain []byte
	// encrypted holds the datagrams end to end, each of the given size.
	encrypted []byte
	size      int
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// encrypt cuts a letter into datagrams of at most limit bytes, and reports false if it is too long.
// With parity, the receiver can do without any one of each group.
func (p *packet) encrypt(aead cipher.AEAD, h header, l letter, limit int, parity bool) bool {
	room := min(limit-overhead, maxPiece)
	if h.length = letterHead + len(l.body); h.length > min(maxLetter, maxPieces*room) {
		return false
	}
	size := divideUp(h.length, divideUp(h.length, room))
	count := divideUp(h.length, size)
	p.plain = binary.LittleEndian.AppendUint32(append(p.plain[:0], byte(l.kind)), uint32(l.held.Microseconds()))
	p.plain = append(p.plain, l.body...)
	p.plain = append(p.plain, make([]byte, count*size-h.length)...)
	if parity {
		groups := divideUp(count, groupSize)
		p.plain = append(p.plain, make([]byte, groups*size)...)
		for g := range groups {
			restore(p.plain, size, group(count, g), count+g)
		}
	}
	p.encrypted, p.size = p.encrypted[:0], size+overhead
	for piece := range slices.Chunk(p.plain, size) {
		p.encrypted = h.append(p.encrypted)
		p.encrypted = aead.Seal(p.encrypted, p.encrypted[len(p.encrypted)-headerSize:], piece, nil)
		h.index++
	}
	return true
}

// group returns a bit for each piece of group g, its parity included.
func group(count, g int) (members uint64) {
	for i := g; i < count; i += divideUp(count, groupSize) {
		members |= 1 << i
	}
	return members | 1<<(count+g)
}

// restore makes one piece of a group, which must be all zeros, the exclusive or of the others.
func restore(pieces []byte, size int, members uint64, index int) {
	missing := pieces[index*size:][:size]
	for others := members &^ (1 << index); others != 0; others &= others - 1 {
		subtle.XORBytes(missing, missing, pieces[bits.TrailingZeros64(others)*size:][:size])
	}
}

// maxUnfinished is the letters of one connection that may lack pieces at once.
const maxUnfinished = 4

// unfinished holds the letters of which some pieces have come, oldest first.
type unfinished []draft

type draft struct {
	label
	length, size int
	got          uint64 // a bit for each index
	pieces       []byte // with room for the parities
}

// add takes a piece that has been opened, and returns its letter if that is now whole.
func (u *unfinished) add(h header, piece []byte) []byte {
	size := len(piece)
	count := divideUp(h.length, size)
	if count == 1 {
		return piece
	}
	groups := divideUp(count, groupSize)
	i := slices.IndexFunc(*u, func(d draft) bool { return d.label == h.label })
	if i < 0 {
		if len(*u) == maxUnfinished {
			u.drop((*u)[0].label)
		}
		i, *u = len(*u), append(*u, draft{label: h.label, length: h.length, size: size, pieces: make([]byte, (count+groups)*size)})
	}
	d := &(*u)[i]
	if d.length != h.length || d.size != size {
		return nil
	}
	copy(d.pieces[h.index*size:], piece)
	d.got |= 1 << h.index
	for g := range groups {
		if bits.OnesCount64(group(count, g)&^d.got) > 1 {
			return nil
		}
	}
	for g := range groups {
		if missing := bits.TrailingZeros64(group(count, g) &^ d.got); missing < count {
			restore(d.pieces, size, group(count, g), missing)
		}
	}
	whole := d.pieces[:h.length]
	u.drop(h.label)
	return whole
}

func (u *unfinished) drop(l label) {
	*u = slices.DeleteFunc(*u, func(d draft) bool { return d.label == l })
}

// windowSize bounds the span of the numbers of one connection's open requests.
const windowSize = 64

// window remembers which of a peer's requests have come, so that none is taken twice. The peer
// numbers none windowSize beyond one that is open, so those below the window have all come.
type window struct {
	top  uint64
	bits uint64 // bit i stands for top-i
}

func (w *window) has(number uint64) bool {
	return number <= w.top && (w.top-number >= windowSize || w.bits>>(w.top-number)&1 != 0)
}

func (w *window) add(number uint64) {
	if number > w.top {
		w.top, w.bits = number, w.bits<<(number-w.top)
	}
	w.bits |= 1 << (w.top - number)
}
