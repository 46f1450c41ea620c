package link

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
)

// In version 3, a letter is a request or a reply as it travels outside the stream:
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
// A reply has the number of its request. Parities may follow the pieces.
const (
	letterHead    = 5
	oldHeaderSize = 12
	oldOverhead   = oldHeaderSize + 16

	diallerFlag = 0x80
	replyFlag   = 0x40
	indexMask   = 0x3f

	// A letter goes out at once, with no regard for congestion, so it is no longer than a page of 100 short records.
	oldMaxLetter = 48 << 10
	oldMaxPieces = 48
)

type oldLetter struct {
	kind wire.Kind // zero in a trial and its reply
	held time.Duration
	body []byte
}

func parseLetter(b []byte) oldLetter {
	return oldLetter{wire.Kind(b[0]), time.Duration(binary.LittleEndian.Uint32(b[1:])) * time.Microsecond, b[letterHead:]}
}

type oldHeader struct {
	label
	from          wire.MachineID
	dialler       bool
	index, length int
}

func (h oldHeader) append(dst []byte) []byte {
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
func parseOldHeader(datagram []byte) (h oldHeader, ok bool) {
	size := len(datagram) - oldOverhead
	if size <= 0 {
		return h, false
	}
	rest, flags := binary.LittleEndian.Uint64(datagram[4:]), datagram[9]
	h = oldHeader{
		label: label{rest & maxNumber, flags&replyFlag != 0}, from: wire.MachineID(binary.LittleEndian.Uint32(datagram)),
		dialler: flags&diallerFlag != 0, index: int(flags & indexMask), length: int(rest >> 48),
	}
	count := divideUp(h.length, size)
	return h, h.length >= max(size, letterHead) && h.length <= oldMaxLetter && count <= oldMaxPieces && h.index < count+divideUp(count, groupSize)
}

// packet is scratch space for one letter.
type packet struct {
	plain []byte
	// encrypted holds the datagrams end to end, each of the given size.
	encrypted []byte
	size      int
	datagrams [][]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// encrypt cuts a letter into datagrams of at most limit bytes, and reports false if it is too long.
// With parity, the receiver can do without any one of each group.
func (p *packet) encrypt(aead cipher.AEAD, h oldHeader, l oldLetter, limit int, parity bool) bool {
	room := min(limit-oldOverhead, maxPiece)
	if h.length = letterHead + len(l.body); h.length > min(oldMaxLetter, oldMaxPieces*room) {
		return false
	}
	c := cutInto(h.length, room)
	c.old = true
	p.plain = binary.LittleEndian.AppendUint32(append(p.plain[:0], byte(l.kind)), uint32(l.held.Microseconds()))
	p.plain = append(p.plain, l.body...)
	p.encrypted, p.size = p.encrypted[:0], c.size+oldOverhead
	for h.index = range c.count() + c.groups()*int(bit(parity)) {
		p.encrypted = h.append(slices.Grow(p.encrypted, p.size))
		start := len(p.encrypted)
		p.encrypted = aead.Seal(p.encrypted, p.encrypted[start-oldHeaderSize:], c.appendPiece(p.encrypted, p.plain, h.index)[start:], nil)
	}
	p.datagrams = slices.AppendSeq(p.datagrams[:0], slices.Chunk(p.encrypted, p.size))
	return true
}

// addOld takes a piece that has been opened, and returns its letter if that is now whole.
func (u *unfinished) addOld(h oldHeader, piece []byte) []byte {
	c := cut{length: h.length, size: len(piece), old: true}
	if c.whole() {
		return piece
	}
	whole := u.of(h.label).add(c, h.index, piece)
	if whole != nil {
		u.drop(h.label)
	}
	return whole
}

// oldWindow bounds the span of the numbers of one connection's open requests.
const oldWindow = 64
