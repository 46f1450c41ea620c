package summary

import (
	"encoding/binary"
	"math/bits"

	"tidewater/internal/model/record"
	"tidewater/internal/transport/wire"
)

// MaxSpans is the most spans of one term. Each doubling takes about a seventh off the asks of searches that have no area.
const MaxSpans = 32

// Usage says when a term is used, and beside which words. Two terms can be in one record
// only if their spans meet, and two words can be a phrase only if each is among the other's neighbours.
//
// It has the spans of the term's last few records, and then one that covers all earlier ones. So it does not
// depend on how the records were grouped, and that of more records covers that of fewer. The zero Usage is empty.
type Usage struct {
	Neighbours Neighbours
	n          int
	spans      [MaxSpans]record.Span // distinct, in the order of later
}

// spanOf returns whole seconds around both a record's span and its sort time.
func spanOf(r *record.Record) record.Span {
	return record.Span{Start: roundDown(min(r.Span.Start, r.Sort)), End: roundUp(max(r.Span.End, r.Sort))}
}

// later orders spans by their ends and then by their starts, the latest first.
func later(a, b record.Span) bool { return a.End > b.End || a.End == b.End && a.Start > b.Start }

// Spans returns spans that cover those of the term's records, the one that ends last first. They may overlap.
func (u *Usage) Spans() []record.Span { return u.spans[:u.n] }

func (u *Usage) add(s record.Span) {
	at := u.n
	for at > 0 && later(s, u.spans[at-1]) {
		at--
	}
	switch last := &u.spans[MaxSpans-1]; {
	case at > 0 && s == u.spans[at-1]:
	case at == MaxSpans:
		last.Start = min(last.Start, s.Start)
	case u.n == MaxSpans:
		start := last.Start
		copy(u.spans[at+1:], u.spans[at:])
		u.spans[at] = s
		last.Start = min(last.Start, start)
	default:
		copy(u.spans[at+1:], u.spans[at:u.n])
		u.spans[at], u.n = s, u.n+1
	}
}

// Uses is an encoded Usage. Numbers are varints, and times are in seconds.
//
//	neighbours | the first span's end | for each span: (the end before, less its own)<<1 + whether it has a length | length
type Uses []byte

func (u *Usage) append(dst []byte) []byte {
	end := u.spans[0].End
	dst = appendTime(u.Neighbours.Append(dst), end)
	for _, s := range u.Spans() {
		step := uint64((end-s.End)/second) << 1
		if end = s.End; s.Start == s.End {
			dst = binary.AppendUvarint(dst, step)
		} else {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, step|1), uint64((s.End-s.Start)/second))
		}
	}
	return dst
}

// Set makes u what uses encodes.
func (u *Usage) Set(uses Uses) {
	u.Neighbours, u.n = 0, 0
	u.merge(uses)
}

// merge makes u cover uses too. Bytes that make no sense stand for every use.
func (u *Usage) merge(uses Uses) {
	r := wire.NewReader(uses)
	u.Neighbours |= ReadNeighbours(&r)
	for end, more := readTime(&r), true; more; more = r.Len() > 0 && r.Err() == nil {
		step := r.Uvarint()
		end -= record.Time(step>>1) * second
		s := record.Span{Start: end, End: end}
		if step&1 != 0 {
			s.Start -= record.Time(r.Uvarint()) * second
		}
		u.add(s)
	}
	if r.Err() != nil {
		u.Neighbours = AllNeighbours
		u.add(record.Span{Start: roundDown(record.MinTime), End: roundUp(record.MaxTime)})
	}
}

// Latest returns the latest end of a span that is no later than a time, if there is one.
func (uses Uses) Latest(by record.Time) (end record.Time, ok bool) {
	r := wire.NewReader(uses)
	ReadNeighbours(&r)
	for end = readTime(&r); r.Len() > 0 && r.Err() == nil; {
		step := r.Uvarint()
		if end -= record.Time(step>>1) * second; end <= by {
			return end, true
		}
		if step&1 != 0 {
			r.Uvarint()
		}
	}
	return 0, false
}

// Neighbours is a Bloom filter of the words that stand just before a word, in its low half, and just after it.
type Neighbours uint64

// AllNeighbours passes every word.
const AllNeighbours = ^Neighbours(0)

// Before returns the bit of a word that stands before another.
func Before(k Key) Neighbours { return 1 << (k >> lowBits % 32) }

// After returns the bit of a word that stands after another.
func After(k Key) Neighbours { return Before(k) << 32 }

// Neighbours are encoded as the number of each bit, in a byte that has moreBits unless it is the last. Otherwise
// the first byte is one of the three forms that follow. The last of those has 8 more bytes, little-endian.
const (
	moreBits = 1 << 6

	noNeighbours = iota + 1<<7
	allNeighbours
	manyNeighbours
)

// Append encodes n.
func (n Neighbours) Append(dst []byte) []byte {
	switch {
	case n == 0:
		return append(dst, noNeighbours)
	case n == AllNeighbours:
		return append(dst, allNeighbours)
	case bits.OnesCount64(uint64(n)) > 8:
		return binary.LittleEndian.AppendUint64(append(dst, manyNeighbours), uint64(n))
	}
	for ; n != 0; n &= n - 1 {
		dst = append(dst, byte(bits.TrailingZeros64(uint64(n)))|moreBits)
	}
	dst[len(dst)-1] &^= moreBits
	return dst
}

// ReadNeighbours reads what Append wrote.
func ReadNeighbours(r *wire.Reader) (n Neighbours) {
	b := r.Byte()
	switch b {
	case noNeighbours:
		return 0
	case allNeighbours:
		return AllNeighbours
	case manyNeighbours:
		return Neighbours(r.Uint64())
	}
	for ; b&moreBits != 0; b = r.Byte() {
		n |= 1 << (b % moreBits)
	}
	return n | 1<<(b%moreBits)
}
