package shelf

import (
	"bytes"
	"encoding/binary"
	"io"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary"
)

// EncodeOutline returns the outline of a summary, for DecodeOutline.
//
//	| summary.SectionVersion u64 | the stored summary, with no keys | currentMark, if AsCurrent has added it |
func EncodeOutline(s *summary.Summary) ([]byte, error) {
	out := bytes.NewBuffer(binary.LittleEndian.AppendUint64(nil, summary.SectionVersion))
	err := s.Keyless().Write(out)
	return out.Bytes(), err
}

// Readable reports whether an encoded outline means to this release what it meant to its writer.
func Readable(outline []byte) bool {
	return len(outline) >= 8 && binary.LittleEndian.Uint64(outline) == summary.SectionVersion
}

const currentMark = 1

// AsCurrent marks an encoded outline as made of segments that need no rebuild. Those of 0.4.0 rule out no match, but lack
// what a schema needs. That release passes over the mark, and drops it from a union.
func AsCurrent(outline []byte) []byte { return append(outline, currentMark) }

// Current reports whether an encoded outline has that mark.
func Current(outline []byte) bool {
	if !Readable(outline) {
		return false
	}
	r := wire.NewReader(outline[8:])
	r.Bytes()
	return r.Byte() == currentMark && r.Done() == nil
}

// DecodeOutline returns a summary with no keys. That of an outline which is not Readable matches anything.
func DecodeOutline(outline []byte) (*summary.Summary, error) {
	if !Readable(outline) {
		return &summary.Summary{Outline: summary.Outline{Gaps: summary.Anything}}, nil
	}
	return summary.ReadOutline(io.NewSectionReader(bytes.NewReader(outline), 8, int64(len(outline)-8)))
}

// JoinOutlines returns the union of some encoded outlines. It skips empty ones.
func JoinOutlines(outlines ...[]byte) ([]byte, error) {
	var parts []*summary.Summary
	current := true
	for _, outline := range outlines {
		if len(outline) == 0 {
			continue
		}
		s, err := DecodeOutline(outline)
		if err != nil || !Readable(outline) {
			return outline, err
		}
		parts, current = append(parts, s), current && Current(outline)
	}
	union, err := EncodeOutline(summary.Union(parts...))
	if current {
		union = AsCurrent(union)
	}
	return union, err
}
