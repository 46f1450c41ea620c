package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image/jpeg"
	"io"
)

// The markers of a JPEG file (ITU-T T.81, table B.1), each of which follows a byte 0xff.
const (
	baselineFrame    = 0xc0
	extendedFrame    = 0xc1
	progressiveFrame = 0xc2
	huffmanTables    = 0xc4
	firstRestart     = 0xd0
	startOfImage     = 0xd8
	endOfImage       = 0xd9
	startOfScan      = 0xda
	quantTables      = 0xdb
	restartInterval  = 0xdd
	adobeSegment     = 0xee
)

// frame is what a JPEG file says before its first scan.
type frame struct {
	width, height int
	progressive   bool
	components    []component
	steps         [4]int32    // of the first coefficient, in each table of quantization
	codes         [2][4]*code // for the first coefficient, and for the others
	interval      int         // units between restart markers, or 0
	rgb           bool        // the components are not Y, Cb and Cr
	interleaved   bool        // the first scan has all of them, in order
	scan          []byte      // from that to the end of the file
}

type component struct {
	id, table    byte
	across, down int // blocks in each unit
	first, rest  *code
}

var errHeader = errors.New("its header is not valid")

func readFrame(file []byte) (*frame, error) {
	f := new(frame)
	for {
		marker, segment, rest, ok := nextSegment(file)
		if !ok {
			return nil, io.ErrUnexpectedEOF
		}
		if err := f.readSegment(marker, segment); err != nil {
			return nil, err
		}
		if file = rest; marker == startOfScan {
			f.scan = rest
			return f, nil
		}
	}
}

// nextSegment passes over pixels, and the stray bytes that some programs leave. It reports false if no whole segment follows.
func nextSegment(rest []byte) (marker byte, segment, _ []byte, ok bool) {
	for {
		at := bytes.IndexByte(rest, 0xff)
		if at < 0 || len(rest) < at+4 {
			return 0, nil, nil, false
		}
		marker, length := rest[at+1], int(binary.BigEndian.Uint16(rest[at+2:]))
		if marker == 0 || marker == 0xff || firstRestart <= marker && marker <= startOfImage { // these have no segment
			rest = rest[at+1:]
			continue
		}
		if rest = rest[at+2:]; length < 2 || length > len(rest) {
			return 0, nil, nil, false
		}
		return marker, rest[2:length], rest[length:], true
	}
}

// scans counts those of the picture, and none of what a phone may have put after it.
func (f *frame) scans() int {
	n := 1
	for marker, _, rest, ok := nextSegment(f.scan); ok && marker != endOfImage; marker, _, rest, ok = nextSegment(rest) {
		if marker == startOfScan {
			n++
		}
	}
	return n
}

func (f *frame) readSegment(marker byte, s []byte) error {
	switch marker {
	case baselineFrame, extendedFrame, progressiveFrame:
		f.progressive = marker == progressiveFrame
		return f.readSize(s)
	case 0xc3, 0xc5, 0xc6, 0xc7, 0xc9, 0xca, 0xcb, 0xcd, 0xce, 0xcf:
		return jpeg.UnsupportedError("lossless, hierarchical or arithmetic coding")
	case quantTables:
		for len(s) > 0 {
			width := 1 + int(s[0]>>4)
			if width > 2 || s[0]&15 > 3 || len(s) < 1+64*width {
				return errHeader
			}
			f.steps[s[0]&3], s = int32(s[1])<<8*int32(width-1)|int32(s[width]), s[1+64*width:]
		}
	case huffmanTables:
		for len(s) > 0 {
			c, rest := readCode(s[1:])
			if c == nil || s[0]&^0x13 != 0 {
				return errHeader
			}
			f.codes[s[0]>>4][s[0]&3], s = c, rest
		}
	case restartInterval:
		if len(s) != 2 {
			return errHeader
		}
		f.interval = int(binary.BigEndian.Uint16(s))
	case adobeSegment:
		f.rgb = f.rgb || len(s) >= 12 && bytes.HasPrefix(s, []byte("Adobe")) && s[11] == 0
	case startOfScan:
		return f.readScanHeader(s)
	}
	return nil
}

func (f *frame) readSize(s []byte) error {
	if len(s) < 9 || len(s) != 6+3*int(s[5]) || s[5] > 4 || f.components != nil {
		return errHeader
	}
	if s[0] != 8 {
		return jpeg.UnsupportedError("precision")
	}
	f.height, f.width = int(binary.BigEndian.Uint16(s[1:])), int(binary.BigEndian.Uint16(s[3:]))
	for s = s[6:]; len(s) > 0; s = s[3:] {
		c := component{id: s[0], across: int(s[1] >> 4), down: int(s[1] & 15), table: s[2]}
		if min(c.across, c.down, f.width, f.height) < 1 || max(c.across, c.down) > 4 || c.table > 3 {
			return errHeader
		}
		f.components = append(f.components, c)
	}
	if f.rgb = f.rgb || f.components[0].id == 'R'; len(f.components) == 1 { // its unit is then one block, whatever it says
		f.components[0].across, f.components[0].down = 1, 1
	}
	return nil
}

func (f *frame) readScanHeader(s []byte) error {
	if f.components == nil || len(s) < 6 || len(s) != 4+2*int(s[0]) {
		return errHeader
	}
	f.interleaved = int(s[0]) == len(f.components)
	for i := 0; i < len(f.components) && f.interleaved; i++ {
		c, tables := &f.components[i], s[2+2*i]
		c.first, c.rest = f.codes[0][tables>>4&3], f.codes[1][tables&3]
		f.interleaved = s[1+2*i] == c.id && c.first != nil && c.rest != nil
	}
	return nil
}

// units returns how many the picture has across and down.
func (f *frame) units() (across, down int) {
	for _, c := range f.components {
		across, down = max(across, 8*c.across), max(down, 8*c.down)
	}
	return (f.width + across - 1) / across, (f.height + down - 1) / down
}

// samples counts those of all components, at the finest one's resolution.
func (f *frame) samples() int64 {
	const largestUnit = 32
	return int64(f.width+largestUnit) * int64(f.height+largestUnit) * int64(len(f.components))
}
