package exporter

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
)

// A spool is a file of the pages that have been fetched, in the order in which they came. Each is one frame:
//
//	checksum of the rest u64 | size of note u32 | size of lines u32 | note as JSON | one Feature a line, compressed by S2
//
// It is not synced. After a crash, the frames before the first damaged one still say what is left to fetch.
type spool struct {
	file *os.File
	size int64
}

const frameHead = 16

// A note is what a page adds to an export, apart from its records.
type note struct {
	// Plan is set in the first frame, and in no other.
	Plan *plan `json:",omitzero"`
	// Mark is set in a frame that has nothing else.
	Mark mark `json:",omitzero"`
	// Of names the stretch that the page is of, and Rest is what then remained of that: nothing, or one or two stretches.
	Of      name
	Rest    []stretch
	Counts  map[string]int // by archive
	Partial bool
	Missing []coverage.Missing
	AsOf    time.Time
}

var errDamagedSpool = errors.New("the fetched records were damaged on this machine's disk")

func appendFrame(frame []byte, n *note, lines []byte) []byte {
	text, _ := json.Marshal(n) // these types always encode
	frame = append(slices.Grow(frame[:0], frameHead+len(text)+s2.MaxEncodedLen(len(lines)))[:frameHead], text...)
	packed := s2.Encode(frame[len(frame):cap(frame)], lines)
	frame = frame[:len(frame)+len(packed)]
	binary.LittleEndian.PutUint32(frame[8:], uint32(len(text)))
	binary.LittleEndian.PutUint32(frame[12:], uint32(len(packed)))
	binary.LittleEndian.PutUint64(frame, xxh3.Hash(frame[8:]))
	return frame
}

// add appends a frame, and returns where it begins.
func (s *spool) add(frame []byte) (at int64, err error) {
	at = s.size
	if _, err = s.file.WriteAt(frame, at); err == nil {
		s.size += int64(len(frame))
	}
	return at, err
}

// A frame is one that has been read. Its buffer serves for the next.
type frame struct {
	whole, note, packed []byte
}

func (s *spool) read(f *frame, at int64) error {
	var head [frameHead]byte
	if at+frameHead > s.size {
		return errDamagedSpool
	}
	if _, err := s.file.ReadAt(head[:], at); err != nil {
		return err
	}
	noteEnd := frameHead + int64(binary.LittleEndian.Uint32(head[8:]))
	end := noteEnd + int64(binary.LittleEndian.Uint32(head[12:]))
	if at+end > s.size {
		return errDamagedSpool
	}
	f.whole = slices.Grow(f.whole[:0], int(end))[:end]
	f.note, f.packed = f.whole[frameHead:noteEnd], f.whole[noteEnd:]
	if _, err := s.file.ReadAt(f.whole, at); err != nil {
		return err
	}
	if xxh3.Hash(f.whole[8:]) != binary.LittleEndian.Uint64(f.whole) {
		return errDamagedSpool
	}
	return nil
}

// lines returns the Features of a frame, which it reads into f.
func (s *spool) lines(f *frame, at int64) (string, error) {
	if err := s.read(f, at); err != nil {
		return "", err
	}
	lines, err := s2.Decode(nil, f.packed)
	return wire.Lent(lines), err
}
