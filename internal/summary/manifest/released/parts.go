// Package released has the form of a manifest that a member of 0.5.0 signs just after its start. This release reads and relays it.
//
// Their head is fields, followed by an Ed25519 signature of Domain, the alliance and those fields. It has the fields of
// this package beside those of every head. Their delta has a field for each part with new bytes at its end. A link of
// their chain of beats is the first 16 bytes of the SHA-256 of the next.
package released

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/wire"
)

// Domain keeps a head's signature from passing for any other of the node's.
const Domain = "tidewater manifest head\x00"

// The fields that only this form of a head has.
const (
	TagOwner   = 1*wire.Field | wire.Required
	TagVersion = 2*wire.Field | wire.Required
	TagParts   = 14*wire.Field | wire.Required | wire.Blob
)

// Part describes one part of a version.
type Part struct {
	Digest [16]byte
	Tag    wire.Tag
	Size   int
	Added  int // how many of the last bytes the version before did not have
}

// ReadParts reads the value of TagParts.
//
//	for each: tag | size | added | digest (16)
func ReadParts(list []byte) ([]Part, error) {
	r := wire.NewReader(list)
	parts := make([]Part, 0, len(list)/(3+len(Part{}.Digest)))
	for r.Len() > 0 {
		p := Part{Tag: wire.Tag(r.Int(math.MaxInt32)), Size: r.Int(math.MaxInt32)}
		p.Added = r.Int(p.Size)
		copy(p.Digest[:], r.Take(len(p.Digest)))
		parts = append(parts, p)
	}
	return parts, r.Err()
}

// AppendEnd appends to a delta the new bytes at the end of a part.
func AppendEnd(delta []byte, tag wire.Tag, end []byte) []byte {
	if len(end) == 0 {
		return delta
	}
	return wire.AppendBytes(binary.AppendUvarint(delta, uint64(tag)), end)
}

// ReadEnds sets ends[i] to the bytes that a delta has for parts[i], if any.
func ReadEnds(ends [][]byte, parts []Part, delta []byte) error {
	f := wire.NewFields(delta)
	for last := -1; f.Next(); {
		i := slices.IndexFunc(parts, func(p Part) bool { return p.Tag == f.Tag })
		if i <= last || len(f.Blob()) > parts[i].Size {
			return wire.ErrMalformed
		}
		ends[i], last = f.Blob(), i
	}
	return f.Err()
}
