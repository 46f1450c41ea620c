package summary

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// The name of the section in which a segment of release 0.3.0 has its summary, and the version of any stored one.
const (
	SectionName    = "summary"
	SectionVersion = property.Version<<32 | PlaceVersion<<16 | WordVersion
)

// KeysVersion is that of what an archive's own machines keep of its words: its tiers, and its segments' sketches. Unlike
// WordVersion, which other members compare, it follows every change of the tokenizer.
const KeysVersion = words.Version<<56 | SectionVersion

// Write stores s. Numbers are varints, and times are in seconds. The segment around it has the version and the checksums.
//
//	length | gaps | cells | cells that are not used | steps | instruments | keywords | census
//
// Release 0.3.0 went on with keys, and ended with the XXH3-128 of all before.
func (s *Summary) Write(w io.Writer) error {
	_, err := w.Write(wire.AppendBytes(nil, s.appendOutline(nil, new(cells.Set))))
	return err
}

func appendTime(dst []byte, t record.Time) []byte { return binary.AppendVarint(dst, int64(t/second)) }

func readTime(r *wire.Reader) record.Time { return record.Time(r.Varint()) * second }

func (s *Summary) appendOutline(dst []byte, unused *cells.Set) []byte {
	dst = unused.Append(s.Cells.Append(append(dst, byte(s.Gaps))))
	dst = binary.AppendUvarint(dst, uint64(len(s.Steps)))
	for _, step := range s.Steps {
		dst = appendTime(appendTime(dst, step.Start), step.End-step.Start)
	}
	for _, tags := range s.tags {
		dst = binary.AppendUvarint(dst, uint64(len(*tags)))
		for _, k := range *tags {
			dst = binary.AppendUvarint(dst, uint64(k>>droppedBits))
		}
	}
	return wire.AppendBytes(dst, s.Properties.Pack())
}

func (s *Summary) readOutline(r *wire.Reader) {
	s.Gaps, s.Cells, _ = Gaps(r.Byte()), cells.ReadSet(r), cells.ReadSet(r)
	for range r.Int(MaxSteps) {
		start := readTime(r)
		s.Steps = append(s.Steps, record.Span{Start: start, End: start + readTime(r)})
	}
	for _, tags := range s.tags {
		for range r.Int(MaxTags) {
			*tags = append(*tags, entry.Key(r.Uvarint()<<droppedBits))
		}
	}
	var err error
	if s.Properties, err = property.Packed(r.Bytes()).Unpack(); err != nil {
		r.Fail()
	}
}

// Intact reports whether a summary that release 0.3.0 stored has its checksum.
func Intact(stored []byte) bool {
	end := len(stored) - 16
	return end >= 0 && xxh3.Hash128(stored[:end]).Bytes() == [16]byte(stored[end:])
}

// ReadOutline reads a stored summary, and little of what may follow it.
func ReadOutline(stored *io.SectionReader) (*Summary, error) {
	for size := int64(64 << 10); ; size *= 2 {
		start := make([]byte, min(size, stored.Size()))
		if _, err := stored.ReadAt(start, 0); err != nil {
			return nil, fmt.Errorf("read a summary: %w", err)
		}
		s, r := new(Summary), wire.NewReader(start)
		r.Uvarint() // the block's length
		if s.readOutline(&r); r.Err() == nil {
			return s, nil
		}
		if size >= stored.Size() {
			return nil, fmt.Errorf("read a summary: %w", r.Err())
		}
	}
}
