// Package version is a prototype of what gossip carries of a manifest's version: a short head, and a delta of its parts.
package version

import (
	"errors"
	"math"

	"tidewater/experiments/format/sign"
	"tidewater/experiments/format/tier"
	"tidewater/internal/transport/wire"
)

// Digest is SHA-256 cut to 128 bits.
type Digest [16]byte

// Head is what changes with nearly every version. The owner and the alliance are signed with it, and not carried.
type Head struct {
	Version uint64
	Seq     uint64 // the version covers the writes up to this
	// Unchanged is how many of the last of those touched no public record.
	Unchanged uint64
	Roster    uint64
	Records   int64
	Signed    int64 // microseconds since 1970
	// No record sorts in the LullLength seconds that follow the time LullAge seconds before Signed.
	LullAge    int64
	LullLength uint32
	Anchor     Digest // link 0 of the chain of beats
	Parts      Digest
	Stack      uint8 // rises with each change of the cap
	Cap        []tier.Digest
}

const (
	tagVersion = (iota+1)*wire.Field | wire.Required
	tagSeq
	tagUnchanged
	tagRoster
	tagRecords
	tagSigned
	tagLullAge
	tagLullLength
	tagStack
	tagAnchor = (iota+1)*wire.Field | wire.Required | wire.Blob
	tagParts
	tagCap
)

// Append encodes the fields.
func (h *Head) Append(b []byte) []byte {
	b = wire.AppendUint(b, tagVersion, h.Version)
	b = wire.AppendUint(b, tagSeq, h.Seq)
	b = wire.AppendUint(b, tagUnchanged, h.Unchanged)
	b = wire.AppendUint(b, tagRoster, h.Roster)
	b = wire.AppendUint(b, tagRecords, h.Records)
	b = wire.AppendInt(b, tagSigned, h.Signed)
	b = wire.AppendInt(b, tagLullAge, h.LullAge)
	b = wire.AppendUint(b, tagLullLength, h.LullLength)
	b = wire.AppendUint(b, tagStack, h.Stack)
	b = wire.AppendBlob(wire.AppendBlob(b, tagAnchor, h.Anchor[:]), tagParts, h.Parts[:])
	return wire.AppendNested(b, tagCap, func(b []byte) []byte {
		for i := range h.Cap {
			b = append(b, h.Cap[i][:]...)
		}
		return b
	})
}

// Sign returns the signature that carries h: length (1) | fields | zeros.
func (h *Head) Sign(key *sign.PrivateKey, context []byte) ([]byte, error) {
	var carried sign.Head
	fields := h.Append(nil)
	if len(fields) >= len(carried) {
		return nil, errors.New("the head is too long to be carried")
	}
	carried[0] = byte(copy(carried[1:], fields))
	return key.Sign(context, carried)
}

// Open checks a signature, and reads the head that it carries.
func Open(key *sign.PublicKey, context, signature []byte) (*Head, error) {
	carried, err := key.Open(context, signature)
	if err != nil {
		return nil, err
	}
	h, f := new(Head), wire.NewFields(carried[1:][:min(int(carried[0]), len(carried)-1)])
	for f.Next() {
		switch f.Tag {
		case tagVersion:
			h.Version = f.Uint()
		case tagSeq:
			h.Seq = f.Uint()
		case tagUnchanged:
			h.Unchanged = f.Uint()
		case tagRoster:
			h.Roster = f.Uint()
		case tagRecords:
			h.Records = int64(f.Bounded(math.MaxInt64))
		case tagSigned:
			h.Signed = f.Int()
		case tagLullAge:
			h.LullAge = f.Int()
		case tagLullLength:
			h.LullLength = uint32(f.Bounded(math.MaxUint32))
		case tagStack:
			h.Stack = uint8(f.Bounded(math.MaxUint8))
		case tagAnchor:
			f.Fixed(h.Anchor[:])
		case tagParts:
			f.Fixed(h.Parts[:])
		case tagCap:
			h.Cap = make([]tier.Digest, len(f.Blob())/tier.DigestSize)
			for i := range h.Cap {
				h.Cap[i] = tier.Digest(f.Blob()[i*tier.DigestSize:])
			}
		default:
			f.Unknown()
		}
	}
	return h, f.Err()
}
