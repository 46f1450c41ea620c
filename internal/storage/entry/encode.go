package entry

import (
	"math"

	"tidewater/internal/base/wire"
)

const (
	tagEpoch   = 1*wire.Field | wire.Number | wire.Required
	tagSeq     = 2*wire.Field | wire.Number | wire.Required
	tagKind    = 3*wire.Field | wire.Number | wire.Required
	tagProcess = 4*wire.Field | wire.Number
	tagBody    = 7*wire.Field | wire.Blob

	tagNote      = 1*wire.Field | wire.Blob | wire.Required
	tagTailEpoch = 2*wire.Field | wire.Number | wire.Required
	tagFloor     = 4*wire.Field | wire.Number
	tagShown     = 5*wire.Field | wire.Number
)

// Append encodes the entry as tagged fields.
func (e *Entry) Append(dst []byte) []byte {
	dst = wire.AppendUint(dst, tagEpoch, e.Epoch)
	dst = wire.AppendUint(dst, tagSeq, e.Seq)
	dst = wire.AppendUint(dst, tagKind, e.Kind)
	dst = wire.AppendUint(dst, tagProcess, e.Process)
	return wire.AppendBlob(dst, tagBody, e.Body)
}

// Parse decodes what Entry.Append wrote. The body points into b.
func Parse(b []byte) (e Entry, err error) {
	f := wire.NewFields(b)
	for f.Next() {
		switch f.Tag {
		case tagEpoch:
			e.Epoch = f.Uint()
		case tagSeq:
			e.Seq = f.Uint()
		case tagKind:
			e.Kind = Kind(f.Bounded(math.MaxUint8))
		case tagProcess:
			e.Process = f.Uint()
		case tagBody:
			e.Body = f.Blob()
		default:
			f.Unknown()
		}
	}
	return e, f.Err()
}

// Append encodes the mark as tagged fields.
func (m *Mark) Append(dst []byte) []byte {
	if m.Note != nil {
		dst = wire.AppendBlob(dst, tagNote, m.Note)
	}
	dst = wire.AppendUint(dst, tagTailEpoch, m.Epoch)
	dst = wire.AppendUint(dst, tagFloor, m.Floor)
	return wire.AppendUint(dst, tagShown, m.Shown)
}

// ParseMark decodes what Mark.Append wrote. The note points into b.
func ParseMark(b []byte) (m Mark, err error) {
	f := wire.NewFields(b)
	for f.Next() {
		switch f.Tag {
		case tagNote:
			m.Note = f.Blob()
		case tagTailEpoch:
			m.Epoch = f.Uint()
		case tagFloor:
			m.Floor = f.Uint()
		case tagShown:
			m.Shown = f.Uint()
		default:
			f.Unknown()
		}
	}
	return m, f.Err()
}
