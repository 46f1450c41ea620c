package entry

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/cells"
)

// Run is encoded entries in order of key, on the heap or in a mapped file. It is immutable. Numbers of a given size are
// little-endian, and the others are varints.
//
//	run:    entries | for each slice: where it ends (8) | its entries (4) | CRC-32C (4) | records (8) | CRC-32C of all that follows the entries (4)
//	entry:  key (8) | only for a Word: length | records | neighbours | spans | visits
//	spans:  count | the first end | for each: (the end before, less its own)<<8 + badge<<1 + whether it has a length | length
//	visits: to the end, for each: (square, less the one before)<<1 + whether since differs | the first span's end, less its time | time less since
type Run []byte

const (
	sliceRefSize = 16
	trailerSize  = Slices*sliceRefSize + 8 + 4
)

// ErrDamaged reports a run that fails its checksums.
var ErrDamaged = errors.New("a run of entries is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// trailerSum starts from Version, so that a run of another version fails it.
func trailerSum(trailer []byte) uint32 { return crc32.Update(Version, castagnoli, trailer) }

// checksum continues a CRC. It takes a little at a time, since the collector must wait for each call of the assembly.
func checksum(sum uint32, data []byte) uint32 {
	for chunk := range slices.Chunk(data, 256<<10) {
		sum = crc32.Update(sum, castagnoli, chunk)
	}
	return sum
}

// CheckRun returns data as a Run, if its end is sound. Each slice is checked when it is read.
func CheckRun(data []byte) (Run, error) {
	if !Run(data).hasTrailer() || Run(data).end(Slices-1) != uint64(len(data)-trailerSize) {
		return nil, ErrDamaged
	}
	return data, nil
}

func (r Run) hasTrailer() bool {
	end := len(r) - 4
	return len(r) >= trailerSize && trailerSum(r[len(r)-trailerSize:end]) == binary.LittleEndian.Uint32(r[end:])
}

func (r Run) sliceRef(slice int) []byte { return r[len(r)-trailerSize+slice*sliceRefSize:] }

func (r Run) end(slice int) uint64 {
	if slice < 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(r.sliceRef(slice))
}

// Records returns how many records went into the run.
func (r Run) Records() int64 { return int64(binary.LittleEndian.Uint64(r.sliceRef(Slices))) }

// Len returns the number of entries.
func (r Run) Len() (n int) {
	for slice := range Slices {
		n += int(binary.LittleEndian.Uint32(r.sliceRef(slice)[8:]))
	}
	return n
}

// Slice returns a cursor before the first entry of one slice.
func (r Run) Slice(slice int) (Cursor, error) {
	from, to := r.end(slice-1), r.end(slice)
	if from > to || to > uint64(len(r)-trailerSize) || r.sumOf(from, to) != binary.LittleEndian.Uint32(r.sliceRef(slice)[12:]) {
		return Cursor{}, ErrDamaged
	}
	return Cursor{in: numbers{r, int(from)}, end: int(to)}, nil
}

// ReadSlice returns a run with one slice of the entries of a stored one. It reads no others.
func ReadSlice(stored *io.SectionReader, slice int) (Run, error) {
	entries, trailer := stored.Size()-trailerSize, make(Run, trailerSize)
	if _, err := stored.ReadAt(trailer, entries); err != nil || !trailer.hasTrailer() {
		return nil, errors.Join(ErrDamaged, err)
	}
	from, to, ref := trailer.end(slice-1), trailer.end(slice), trailer.sliceRef(slice)
	if from > to || to > uint64(entries) {
		return nil, ErrDamaged
	}
	var w writer
	w.endSlices(slice)
	w.data, w.entries = make([]byte, to-from, to-from+trailerSize), binary.LittleEndian.Uint32(ref[8:])
	_, err := stored.ReadAt(w.data, int64(from))
	if w.addUp(); w.sum != binary.LittleEndian.Uint32(ref[12:]) || err != nil {
		return nil, errors.Join(ErrDamaged, err)
	}
	w.finish(trailer.Records())
	return w.data, nil
}

// Alone returns a run with only this entry, of a Word, unless it has no record.
func (e *Entry) Alone() Run {
	var w writer
	if e.Records > 0 {
		w.add(e.Key, e.appendBody(nil))
	}
	w.finish(e.Records)
	return w.data
}

// SmallRun is the size up to which all of a mapped run must be paged in before it is read.
const SmallRun = 1 << 20

// sumOf returns the CRC of some bytes. It pages in those of a large run, which their cursor then finds in memory.
func (r Run) sumOf(from, to uint64) (sum uint32) {
	if len(r) <= SmallRun {
		return checksum(0, r[from:to])
	}
	for piece := range vfs.InOrder(r[from:to]) {
		sum = checksum(sum, piece)
	}
	return sum
}

// Cursor reads the entries of one slice.
type Cursor struct {
	Key  Key // of the entry that Next has moved to
	body []byte
	in   numbers
	end  int
}

// Next moves to the next entry, and reports whether there is one.
func (c *Cursor) Next() bool {
	if c.in.at >= c.end {
		return false
	}
	c.Key, c.body = Key(binary.LittleEndian.Uint64(c.in.bytes[c.in.at:])), nil
	if c.in.at += 8; c.Key.Kind() == Word {
		size := int(c.in.next())
		c.body = c.in.bytes[c.in.at:max(min(c.in.at+size, c.end), c.in.at)]
		c.in.at += size
	}
	return true
}

// Read sets e to the entry, in e's own memory.
func (c *Cursor) Read(e *Entry) {
	if *e = (Entry{Key: c.Key, Spans: e.Spans[:0], Visits: e.Visits[:0]}); c.Key.Kind() != Word {
		return
	}
	r := numbers{bytes: c.body[:len(c.body)+overrun]}
	e.Records = int64(r.next())
	r.readNeighbours(&e.Neighbours)
	spans, zigzag := int(r.next()), r.next()
	latest := int64(zigzag>>1) ^ -int64(zigzag&1)
	for end := latest; len(e.Spans) < min(spans, MaxSpans) && r.at < len(c.body); {
		step := r.next()
		end -= int64(step >> (BadgeBits + 1))
		e.Spans = append(e.Spans, Span{end - r.length(step), end, int16(step >> 1 % (1 << BadgeBits))})
	}
	for square := cells.Square(0); r.at < len(c.body); {
		step := r.next()
		square += cells.Square(step >> 1)
		time := latest - int64(r.next())
		e.Visits = append(e.Visits, Visit{square, time, time - r.length(step)})
	}
}

// overrun is more than reading can go past the end of a body, and less than what follows any in a run.
const overrun = 64

// numbers reads varints of up to 56 bits.
type numbers struct {
	bytes []byte
	at    int
}

// next has no branch. A loop over the bytes would go wrong for most numbers.
func (r *numbers) next() uint64 {
	v := binary.LittleEndian.Uint64(r.bytes[r.at:])
	last := ^v&0x8080808080808080 | 1<<63
	r.at += bits.TrailingZeros64(last)/8 + 1
	v &= last ^ (last - 1)
	v = v&0x007f007f007f007f | v&0x7f007f007f007f00>>1
	v = v&0x00003fff00003fff | v&0x3fff00003fff0000>>2
	return v&0x0fffffff | v>>32<<28
}

// length reads one if the lowest bit of the number before says that it is not 0.
func (r *numbers) length(before uint64) int64 {
	if before&1 == 0 {
		return 0
	}
	return int64(r.next())
}

func appendLength(dst []byte, length int64) []byte {
	if length == 0 {
		return dst
	}
	return binary.AppendUvarint(dst, uint64(length))
}

func (e *Entry) appendBody(dst []byte) []byte {
	latest := e.Spans[0].End
	dst = appendNeighbours(binary.AppendUvarint(dst, uint64(e.Records)), e.Neighbours)
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(len(e.Spans))), latest)
	end, square := latest, cells.Square(0)
	for _, s := range e.Spans {
		dst = binary.AppendUvarint(dst, uint64((end-s.End)<<(BadgeBits+1)|int64(s.Badge)<<1|min(s.End-s.Start, 1)))
		dst, end = appendLength(dst, s.End-s.Start), s.End
	}
	for _, v := range e.Visits {
		dst = binary.AppendUvarint(dst, uint64(v.Square-square)<<1|uint64(min(v.Time-v.Since, 1)))
		dst, square = appendLength(binary.AppendUvarint(dst, uint64(latest-v.Time)), v.Time-v.Since), v.Square
	}
	return dst
}

// writer encodes a run. Without out, it keeps all of it in data.
type writer struct {
	out     io.Writer
	noIDs   bool // a merge leaves their keys out
	err     error
	data    []byte
	written uint64 // to out
	summed  int    // how much of data is in sum, or in that of an earlier slice
	sum     uint32
	entries uint32 // of this slice
	trailer []byte
}

// add takes the next key, and the body of its entry if it is a Word.
func (w *writer) add(k Key, body []byte) {
	const writeBytes = 256 << 10
	w.endSlices(k.Slice())
	if w.data, w.entries = binary.LittleEndian.AppendUint64(w.data, uint64(k)), w.entries+1; k.Kind() == Word {
		w.data = wire.AppendBytes(w.data, body)
	}
	if w.out != nil && len(w.data) >= writeBytes {
		w.flush()
	}
}

func (w *writer) addUp() {
	w.sum, w.summed = checksum(w.sum, w.data[w.summed:]), len(w.data)
}

func (w *writer) flush() {
	if w.addUp(); w.err == nil {
		_, w.err = w.out.Write(w.data)
	}
	w.written, w.data, w.summed = w.written+uint64(len(w.data)), w.data[:0], 0
}

// endSlices ends those before one.
func (w *writer) endSlices(next int) {
	for len(w.trailer) < next*sliceRefSize {
		w.addUp()
		w.trailer = binary.LittleEndian.AppendUint64(w.trailer, w.written+uint64(len(w.data)))
		w.trailer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(w.trailer, w.entries), w.sum)
		w.entries, w.sum = 0, 0
	}
}

func (w *writer) finish(records int64) {
	w.endSlices(Slices)
	w.trailer = binary.LittleEndian.AppendUint64(w.trailer, uint64(records))
	if w.data = binary.LittleEndian.AppendUint32(append(w.data, w.trailer...), trailerSum(w.trailer)); w.out != nil {
		w.flush()
	}
}
