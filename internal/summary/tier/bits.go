package tier

import (
	"encoding/binary"
	"math/bits"
)

// bitWriter packs numbers from the lowest bit of each byte.
type bitWriter struct {
	words []byte // the whole ones
	rest  uint64
	used  uint // bits of rest
}

func (w *bitWriter) reset() { w.words, w.rest, w.used = w.words[:0], 0, 0 }

// len returns how many bits were written.
func (w *bitWriter) len() int { return 8*len(w.words) + int(w.used) }

// bytes returns what was written. That is valid until the next write.
func (w *bitWriter) bytes() []byte {
	all := binary.LittleEndian.AppendUint64(w.words, w.rest)
	w.words = all[:len(w.words)]
	return all[:(w.len()+7)/8]
}

// put writes the low bits of v.
func (w *bitWriter) put(v uint64, width int) {
	v &= 1<<uint(width) - 1
	w.rest |= v << (w.used & 63)
	if w.used += uint(width); w.used >= 64 {
		w.used -= 64
		w.words, w.rest = binary.LittleEndian.AppendUint64(w.words, w.rest), v>>(uint(width)-w.used)
	}
}

func (w *bitWriter) flag(set bool) bool {
	var bit uint64
	if set {
		bit = 1
	}
	w.put(bit, 1)
	return set
}

// number writes an exponential Golomb code of some order.
func (w *bitWriter) number(v uint64, order uint8) {
	v += 1 << (order & 63)
	low := bits.Len64(v) - 1
	zeros := low - int(order)
	w.put((v<<1|1)<<(zeros&63), zeros+1+low)
}

func numberBits(v uint64, order uint8) int { return 2*bits.Len64(v+1<<order) - 1 - int(order) }

func (w *bitWriter) append(o *bitWriter) {
	for at := 0; at < len(o.words); at += 8 {
		w.put(binary.LittleEndian.Uint64(o.words[at:]), 64)
	}
	w.put(o.rest, int(o.used))
}

// bitReader reads what a bitWriter wrote. It reads zeros past the end, and then reports a fault.
type bitReader struct {
	bytes []byte
	last  uint64 // the last eight of those, or all
	at    int
}

func readBits(b []byte) bitReader {
	if len(b) >= 8 {
		return bitReader{bytes: b, last: binary.LittleEndian.Uint64(b[len(b)-8:])}
	}
	r := bitReader{bytes: b}
	for i, c := range b {
		r.last |= uint64(c) << (8 * i)
	}
	return r
}

func (r *bitReader) fail() { r.at = 8*len(r.bytes) + 1 }

func (r *bitReader) failed() bool { return r.at > 8*len(r.bytes) }

func (r *bitReader) peek() uint64 { return r.peekAt(r.at) }

// peekAt returns at least 57 bits.
func (r *bitReader) peekAt(at int) uint64 {
	if at>>3+8 <= len(r.bytes) {
		return binary.LittleEndian.Uint64(r.bytes[at>>3:]) >> (at & 7)
	}
	return r.last >> uint(at-8*max(len(r.bytes)-8, 0))
}

func (r *bitReader) get(width int) uint64 {
	v := r.peek() & (1<<(width&63) - 1)
	r.at += width
	return v
}

func (r *bitReader) flag() bool {
	at := uint(r.at)
	r.at++
	return at>>3 < uint(len(r.bytes)) && r.bytes[at>>3]>>(at&7)&1 != 0
}

// numberSize returns the bits of the number that some begin with, or over 57.
func numberSize(next uint64, order uint8) int { return 2*bits.TrailingZeros64(next) + 1 + int(order) }

// maxNumberBits is more than any number in a tier has.
const maxNumberBits = 31

func (r *bitReader) number(order uint8) uint64 {
	next := r.peek()
	zeros := bits.TrailingZeros64(next)
	low := zeros + int(order)
	if low > maxNumberBits {
		r.fail()
		return 0
	}
	r.at += zeros + 1
	if next >>= (zeros + 1) & 63; zeros+low >= 56 {
		next = r.peek()
	}
	r.at += low
	return next&(1<<(low&63)-1) + 1<<(low&63) - 1<<(order&63)
}
