package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// ErrUnsupported reports a well-formed message with a required field that this build does not know.
// Its sender is of a later release, and has done nothing wrong.
var ErrUnsupported = errors.New("made by a later release")

// Tag names a field of a message or a part of a manifest. Both are a run of fields, in any order:
//
//	tag:uvarint | value:uvarint                  a Number
//	tag:uvarint | length:uvarint | bytes         a Blob
//
// A tag is a multiple of Field, plus the value's form, plus Required if a reader that does not know
// the field must not act on the rest. A field that only narrows or informs is not required.
// A released tag never changes its meaning, and a field that is left out reads as zero.
//
//	const tagLimit = 3*wire.Field | wire.Number | wire.Required
type Tag uint32

// The parts of a Tag.
const (
	Number   Tag = 0
	Blob     Tag = 1
	Required Tag = 2
	Field    Tag = 4
)

// AppendUint appends a Number field, unless v is zero.
func AppendUint[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](dst []byte, tag Tag, v T) []byte {
	if v == 0 {
		return dst
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(tag)), uint64(v))
}

// AppendInt appends a Number field that may be negative. It appends zero too, so it also suits optional values.
func AppendInt[T ~int | ~int64](dst []byte, tag Tag, v T) []byte {
	return binary.AppendVarint(binary.AppendUvarint(dst, uint64(tag)), int64(v))
}

// AppendFlag appends a Number field if set is true.
func AppendFlag(dst []byte, tag Tag, set bool) []byte {
	if !set {
		return dst
	}
	return AppendUint(dst, tag, 1)
}

// AppendBlob appends a Blob field, even an empty one.
func AppendBlob[T ~string | ~[]byte](dst []byte, tag Tag, b T) []byte {
	return AppendBytes(binary.AppendUvarint(dst, uint64(tag)), b)
}

// AppendNested appends a Blob field that holds whatever fill appends.
func AppendNested(dst []byte, tag Tag, fill func([]byte) []byte) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(tag)), 0)
	start := len(dst)
	dst = fill(dst)
	var buf [binary.MaxVarintLen64]byte
	return slices.Replace(dst, start-1, start, binary.AppendUvarint(buf[:0], uint64(len(dst)-start))...)
}

// Fields decodes a run of fields from untrusted bytes, without copying them.
//
//	f := wire.NewFields(body)
//	for f.Next() {
//		switch f.Tag {
//		case tagLimit:
//			limit = f.Bounded(maxLimit)
//		default:
//			f.Unknown()
//		}
//	}
//	return f.Err()
type Fields struct {
	// Tag is that of the field that Next has read.
	Tag Tag

	in          Reader
	number      uint64
	blob        []byte
	unsupported bool
}

// NewFields reads from b.
func NewFields(b []byte) Fields { return Fields{in: NewReader(b)} }

// Next reads a field, and reports whether there was one.
func (f *Fields) Next() bool {
	if f.in.Len() == 0 {
		return false
	}
	f.Tag, f.number, f.blob = Tag(f.in.Int(math.MaxInt32)), 0, nil
	if f.Tag&Blob != 0 {
		f.blob = f.in.Bytes()
	} else {
		f.number = f.in.Uvarint()
	}
	return f.in.Err() == nil
}

// Uint returns what AppendUint wrote.
func (f *Fields) Uint() uint64 { return f.number }

// Bounded returns what AppendUint wrote, which must not exceed limit.
func (f *Fields) Bounded(limit int) int {
	if f.number > uint64(limit) {
		f.Fail()
		return 0
	}
	return int(f.number)
}

// Int returns what AppendInt wrote.
func (f *Fields) Int() int64 { return int64(f.number>>1) ^ -int64(f.number&1) }

// Flag returns what AppendFlag wrote.
func (f *Fields) Flag() bool { return f.number != 0 }

// Blob returns what AppendBlob or AppendNested wrote. It aliases the input.
func (f *Fields) Blob() []byte { return f.blob }

// Fixed copies a Blob into dst, whose length it must have.
func (f *Fields) Fixed(dst []byte) {
	if len(f.blob) != len(dst) {
		f.Fail()
	}
	copy(dst, f.blob)
}

// Unknown skips the field. If it is required, Err will say so. The other fields
// are still read, so that a request that is not supported can be given a reply.
func (f *Fields) Unknown() { f.unsupported = f.unsupported || f.Tag&Required != 0 }

// Fail marks the input as malformed.
func (f *Fields) Fail() { f.in.Fail() }

// Check takes on the error of decoding a nested value.
func (f *Fields) Check(err error) {
	if errors.Is(err, ErrUnsupported) {
		f.unsupported = true
	} else if err != nil {
		f.Fail()
	}
}

// Err returns ErrMalformed, ErrUnsupported or nil.
func (f *Fields) Err() error {
	if f.in.Err() == nil && f.unsupported {
		return ErrUnsupported
	}
	return f.in.Err()
}
