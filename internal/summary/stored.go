package summary

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/cells"
	"tidewater/internal/transport/wire"
)

// A stored summary. Numbers are varints, times are in seconds, and each block follows its length.
//
//	first block:   gaps | cells | wide cells | steps | instruments | keywords | census | visits | count of ids
//	other blocks:  base time | entries, in order of key
//	entry:         (position less the one before)<<2 + kind | if Placed: place | time less the base | if Term: length | uses
//	at the end:    XXH3-128 of all before, which is its Name
//
// The segment around it has the version and the checksums.
const blockEntries = 2048

// Name names a stored summary by its content. The zero Name stands for none.
type Name [16]byte

// Write stores s.
func (s *Summary) Write(w io.Writer) error {
	hash := xxh3.New()
	out, failed := io.MultiWriter(w, hash), error(nil)
	var framed, block []byte
	emit := func(block []byte) bool {
		framed = wire.AppendBytes(framed[:0], block)
		_, failed = out.Write(framed)
		return failed == nil
	}
	if !emit(s.appendFirstBlock(nil)) {
		return failed
	}
	var base record.Time
	if len(s.Steps) > 0 {
		base = s.Steps[len(s.Steps)/2].End
	}
	n, position := 0, Key(0)
	err := s.blocks(func(entries []packed, uses []byte) bool {
		for _, p := range entries {
			if n == 0 {
				block, position = appendTime(block[:0], base), 0
			}
			block, position = appendEntry(block, p, uses, position, base), p.key>>lowBits
			if n = (n + 1) % blockEntries; n == 0 && !emit(block) {
				return false
			}
		}
		return true
	})
	if err != nil || failed != nil || n > 0 && !emit(block) {
		return errors.Join(err, failed)
	}
	name := hash.Sum128().Bytes()
	_, err = w.Write(name[:])
	return err
}

// appendEntry follows an entry at that position.
func appendEntry(block []byte, p packed, uses []byte, position Key, base record.Time) []byte {
	kind, at := p.key.Kind(), len(block)
	block = slices.Grow(block, padding)[:at+padding]
	at += putShortUvarint(block[at:], uint64(p.key>>lowBits-position)<<2|uint64(kind))
	switch kind {
	case Placed:
		age := int64((record.Time(p.value) - base) / second)
		at += putShortUvarint(block[at:], uint64(p.key.Place()))
		at += putShortUvarint(block[at:], uint64(age<<1^age>>63))
	case Term:
		return wire.AppendBytes(block[:at], p.uses(uses))
	}
	return block[:at]
}

func appendTime(dst []byte, t record.Time) []byte { return binary.AppendVarint(dst, int64(t/second)) }

func readTime(r *wire.Reader) record.Time { return record.Time(r.Varint()) * second }

func (s *Summary) appendFirstBlock(dst []byte) []byte {
	dst = s.wide.Append(s.Cells.Append(append(dst, byte(s.Gaps))))
	dst = binary.AppendUvarint(dst, uint64(len(s.Steps)))
	for _, step := range s.Steps {
		dst = appendTime(appendTime(dst, step.Start), step.End-step.Start)
	}
	for _, tags := range s.tags {
		dst = binary.AppendUvarint(dst, uint64(len(*tags)))
		for _, k := range *tags {
			dst = binary.AppendUvarint(dst, uint64(k>>lowBits))
		}
	}
	dst = wire.AppendBytes(dst, s.Properties.Pack())
	dst = binary.AppendUvarint(dst, uint64(len(s.visits)))
	var last visit
	for _, v := range s.visits {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(v.place-last.place)), uint64(v.weight))
		dst, last = appendTime(dst, v.time-last.time), v
	}
	return binary.AppendUvarint(dst, uint64(s.ids))
}

// readOutline reads the start of a first block.
func (s *Summary) readOutline(r *wire.Reader) {
	s.Gaps, s.Cells, s.wide = Gaps(r.Byte()), cells.ReadSet(r), cells.ReadSet(r)
	for range r.Int(MaxSteps) {
		start := readTime(r)
		s.Steps = append(s.Steps, record.Span{Start: start, End: start + readTime(r)})
	}
	for _, tags := range s.tags {
		for range r.Int(MaxTags) {
			*tags = append(*tags, Key(r.Uvarint()<<lowBits))
		}
	}
	var err error
	if s.Properties, err = property.Packed(r.Bytes()).Unpack(); err != nil {
		r.Fail()
	}
}

func (s *Summary) readFirstBlock(block []byte) error {
	r := wire.NewReader(block)
	s.readOutline(&r)
	s.visits = make(visits, r.Count(3))
	var last visit
	for i := range s.visits {
		last = visit{last.place + cells.Place(r.Int(1<<cells.PlaceBits)), int32(r.Int(leftOut)), last.time + readTime(&r)}
		s.visits[i] = last
	}
	s.ids = r.Int(1 << 40)
	return r.Done()
}

// Intact reports whether a stored summary has the content that its name stands for.
func Intact(stored []byte) bool {
	end := len(stored) - len(Name{})
	return end >= 0 && xxh3.Hash128(stored[:end]).Bytes() == [len(Name{})]byte(stored[end:])
}

// NameOf reads the name of a stored summary.
func NameOf(stored *io.SectionReader) (name Name, err error) {
	_, err = stored.ReadAt(name[:], stored.Size()-int64(len(name)))
	return name, err
}

// ReadOutline reads only the outline of a stored summary, which is a small part of its first block. The result has no keys.
func ReadOutline(stored *io.SectionReader) (*Summary, error) {
	for size := int64(64 << 10); ; size *= 2 {
		start := make([]byte, min(size, stored.Size()))
		if _, err := stored.ReadAt(start, 0); err != nil {
			return nil, fmt.Errorf("read a summary: %w", err)
		}
		s, r := new(Summary), wire.NewReader(start)
		r.Uvarint() // the block's length
		if s.readOutline(&r); r.Err() == nil {
			s.Gaps |= AnyWord
			return &Summary{Outline: s.Outline}, nil
		}
		if size >= stored.Size() {
			return nil, fmt.Errorf("read a summary: %w", r.Err())
		}
	}
}

// Read reads the first block of a stored summary. The result refers to stored for its keys.
func Read(stored *io.SectionReader) (*Summary, error) {
	end := max(stored.Size()-int64(len(Name{})), 0)
	blocks := newBlockReader(io.NewSectionReader(stored, 0, end))
	s := new(Summary)
	first, err := blocks.read()
	if err == nil || errors.Is(err, io.EOF) {
		err = s.readFirstBlock(first)
	}
	if err != nil {
		return nil, fmt.Errorf("read a summary: %w", err)
	}
	s.runs = []Run{{stored: io.NewSectionReader(stored, end-blocks.left, blocks.left)}}
	return s, nil
}

// blockReader reads the blocks of a stored summary. The bytes of each are valid until the second after it is read.
type blockReader struct {
	in            *bufio.Reader
	left          int64 // bytes
	bytes, before []byte
	entries       []packed
}

func newBlockReader(r *io.SectionReader) *blockReader {
	return &blockReader{in: bufio.NewReaderSize(io.NewSectionReader(r, 0, r.Size()), 1<<10), left: r.Size()}
}

func (b *blockReader) read() ([]byte, error) {
	start, err := b.in.Peek(binary.MaxVarintLen64)
	if len(start) == 0 || err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	size, n := binary.Uvarint(start)
	if n <= 0 || size == 0 || size > uint64(b.left-int64(n)) {
		return nil, wire.ErrMalformed
	}
	b.bytes, b.before = slices.Grow(b.before[:0], n+int(size)+padding)[:n+int(size)], b.bytes
	b.left -= int64(n) + int64(size)
	_, err = io.ReadFull(b.in, b.bytes)
	return b.bytes[n:], err
}

// next returns the entries of the next block, or none at the end, and the bytes that have their uses.
func (b *blockReader) next() (_ []packed, uses []byte, err error) {
	block, err := b.read()
	if errors.Is(err, io.EOF) {
		return nil, nil, nil
	}
	if err == nil {
		b.entries, err = readEntries(b.entries[:0], block)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("read the keys of a summary: %w", err)
	}
	return b.entries, block, nil
}

// readEntries appends those of a block. It may overwrite the memory after the block.
func readEntries(entries []packed, block []byte) ([]packed, error) {
	padded := append(block, make([]byte, padding)...)
	signed := func(v uint64) record.Time { return record.Time(int64(v>>1)^-int64(v&1)) * second }
	v, at := shortUvarint(padded, 0)
	base, position, places := signed(v), uint64(0), uint64(0)
	for at < len(block) {
		v, at = shortUvarint(padded, at)
		position += v >> 2
		kind := Kind(v & 3)
		e := packed{key: newKey(position<<lowBits, kind)}
		switch kind {
		case Placed:
			v, at = shortUvarint(padded, at)
			e.key, places = e.key|Key(v), places|v
			v, at = shortUvarint(padded, at)
			e.value = int64(base + signed(v))
		case Term:
			if v, at = shortUvarint(padded, at); v>>usesBits != 0 {
				return nil, wire.ErrMalformed
			}
			e.value, at = locate(at, at+int(v)), at+int(v)
		}
		entries = append(entries, e)
	}
	if at > len(block) || places>>cells.PlaceBits != 0 {
		return nil, wire.ErrMalformed
	}
	return entries, nil
}

// padding is more than the three numbers of an entry can run past the end of a block.
const padding = 32

// putShortUvarint is the inverse of shortUvarint. It overwrites eight bytes, and returns how many the number takes.
func putShortUvarint(b []byte, v uint64) int {
	size := (bits.Len64(v|1) + 6) / 7
	v = v&0x0fffffff | v>>28<<32
	v = v&0x00003fff00003fff | v&0x0fffc0000fffc000<<2
	v = v&0x007f007f007f007f | v&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(b, v|0x0080808080808080>>(uint(64-8*size)&63))
	return size
}

// shortUvarint reads a number of up to 56 bits, and returns where it ends. Unlike a loop
// over its bytes it has no branch, which would go wrong for most numbers of a block.
func shortUvarint(b []byte, at int) (v uint64, end int) {
	v = binary.LittleEndian.Uint64(b[at:])
	last := ^v & 0x8080808080808080
	v &= last ^ (last - 1)
	v = v&0x007f007f007f007f | v&0x7f007f007f007f00>>1
	v = v&0x00003fff00003fff | v&0x3fff00003fff0000>>2
	return v&0x0fffffff | v>>32<<28, at + bits.TrailingZeros64(last)/8 + 1
}
