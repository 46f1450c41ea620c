package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image"
	"io"
	"slices"
)

// The first coefficient of each block of 8 by 8 pixels is its mean. So a picture at an eighth of its size needs no
// transform, and a 64th of the memory: the other coefficients are only stepped over. journal/photographs.md has the gain.

var subsamplings = map[[2]int]image.YCbCrSubsampleRatio{
	{1, 1}: image.YCbCrSubsampleRatio444, {2, 1}: image.YCbCrSubsampleRatio422, {2, 2}: image.YCbCrSubsampleRatio420,
	{1, 2}: image.YCbCrSubsampleRatio440, {4, 1}: image.YCbCrSubsampleRatio411, {4, 2}: image.YCbCrSubsampleRatio410,
}

// isPlain holds for what cameras write, and eighth reads: grey or YCbCr, in one scan.
func (f *frame) isPlain() bool {
	_, usual := subsamplings[[2]int{f.components[0].across, f.components[0].down}]
	usual = usual && !slices.ContainsFunc(f.components[1:], func(c component) bool { return c.across*c.down > 1 })
	return usual && f.interleaved && !f.progressive && (len(f.components) == 1 || len(f.components) == 3 && !f.rgb)
}

func (f *frame) eighth() (image.Image, error) {
	across, down := f.units()
	luma := f.components[0]
	if across*down > 4*len(f.scan) { // a block takes two bits at least
		return nil, io.ErrUnexpectedEOF
	}
	picture := image.NewYCbCr(image.Rect(0, 0, across*luma.across, down*luma.down), subsamplings[[2]int{luma.across, luma.down}])
	planes, in := [][]byte{picture.Y, picture.Cb, picture.Cr}, bits{rest: f.scan}
	var means [3]int32
	for unit := range across * down {
		if f.interval > 0 && unit > 0 && unit%f.interval == 0 {
			if means = [3]int32{}; !in.restart(byte(unit/f.interval-1) % 8) {
				return nil, errScan
			}
		}
		for i := range f.components {
			c := &f.components[i]
			for block := range c.across * c.down {
				change, ok := in.block(c.first, c.rest)
				if !ok {
					return nil, errScan
				}
				means[i] += change
				x, y := unit%across*c.across+block%c.across, unit/across*c.down+block/c.across
				planes[i][y*across*c.across+x] = byte(min(max((means[i]*f.steps[c.table]+4)>>3+128, 0), 255))
			}
		}
		if in.count < in.padding {
			return nil, io.ErrUnexpectedEOF
		}
	}
	if !bytes.Contains(in.rest, []byte{0xff, endOfImage}) { // the zeros of a copy that was cut short pass for pixels
		return nil, io.ErrUnexpectedEOF
	}
	shown := image.Rect(0, 0, (f.width+7)/8, (f.height+7)/8)
	if len(f.components) == 1 {
		return &image.Gray{Pix: picture.Y, Stride: picture.YStride, Rect: shown}, nil
	}
	return picture.SubImage(shown), nil
}

var errScan = errors.New("its pixels are not validly coded")

// quickBits is the length of the codes that are found by one look.
const quickBits = 10

// code is a canonical Huffman code.
type code struct {
	quick [1 << quickBits]struct{ length, symbol uint8 } // by the next bits; the length is 0 for a longer one
	// For each length, ends has the first number that is no code of it, and offsets takes a code to its place in symbols.
	ends, offsets [17]int32
	symbols       []byte
}

// readCode returns nil if s does not begin with a table.
func readCode(s []byte) (_ *code, rest []byte) {
	if len(s) < 16 {
		return nil, nil
	}
	c, next, read := &code{symbols: s[16:]}, int32(0), int32(0)
	for i, n := range s[:16] {
		length := i + 1
		if next+int32(n) > 1<<length || int(read)+int(n) > len(c.symbols) {
			return nil, nil
		}
		c.offsets[length], c.ends[length] = read-next, next+int32(n)
		for ; next < c.ends[length]; next, read = next+1, read+1 {
			for tail := int32(0); length <= quickBits && tail < 1<<(quickBits-length); tail++ {
				entry := &c.quick[next<<(quickBits-length)|tail]
				entry.length, entry.symbol = uint8(length), c.symbols[read]
			}
		}
		next <<= 1
	}
	return c, c.symbols[read:]
}

// slow finds the code, longer than quickBits, that begins a word. Its length is 0 if there is none.
func (c *code) slow(word uint64) (length, symbol uint8) {
	for length = quickBits + 1; length <= 16; length++ {
		if n := int32(word >> (64 - length)); n < c.ends[length] {
			return length, c.symbols[n+c.offsets[length]]
		}
	}
	return 0, 0
}

// bits reads a scan. Past a marker or the end it reads zeros, which it counts as padding.
type bits struct {
	rest           []byte
	word           uint64 // the next bits, from the top
	count, padding int
}

// fill is called with fewer than 32 bits, and leaves at least so many.
func (b *bits) fill() {
	if len(b.rest) >= 4 {
		if next := binary.BigEndian.Uint32(b.rest); (^next-0x01010101)&next&0x80808080 == 0 { // no byte is 0xff
			b.word, b.count, b.rest = b.word|uint64(next)<<(32-b.count), b.count+32, b.rest[4:]
			return
		}
	}
	for ; b.count <= 56; b.count += 8 {
		switch {
		case len(b.rest) > 0 && b.rest[0] != 0xff:
			b.word, b.rest = b.word|uint64(b.rest[0])<<(56-b.count), b.rest[1:]
		case len(b.rest) > 1 && b.rest[1] == 0:
			b.word, b.rest = b.word|0xff<<(56-b.count), b.rest[2:]
		default:
			b.padding += 8
		}
	}
}

// block returns by how much the next block's first coefficient differs from the last one's.
func (b *bits) block(first, rest *code) (change int32, ok bool) {
	word, count := b.word, b.count
	for k, c := 0, first; k < 64; k, c = k+1, rest {
		if count < 32 {
			b.word, b.count = word, count
			b.fill()
			word, count = b.word, b.count
		}
		entry := c.quick[word>>(64-quickBits)]
		if entry.length == 0 {
			if entry.length, entry.symbol = c.slow(word); entry.length == 0 {
				return 0, false
			}
		}
		zeros, size := int(entry.symbol>>4), entry.symbol&15
		if k == 0 && size > 0 {
			if change = int32(word << entry.length >> (64 - size)); change < 1<<(size-1) {
				change -= 1<<size - 1
			}
		}
		word, count = word<<((entry.length+size)&63), count-int(entry.length+size)
		if k > 0 && size == 0 && zeros < 15 { // the end of the block
			break
		}
		k += zeros
	}
	b.word, b.count = word, count
	return change, true
}

// restart passes the restart marker with a number, and reports whether that is next.
func (b *bits) restart(number byte) bool {
	for len(b.rest) > 1 && b.rest[0] == 0xff && b.rest[1] == 0xff {
		b.rest = b.rest[1:]
	}
	if len(b.rest) < 2 || b.rest[0] != 0xff || b.rest[1] != firstRestart+number {
		return false
	}
	*b = bits{rest: b.rest[2:]}
	return true
}
