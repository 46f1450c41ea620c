package manifest

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/internal/membership/roster"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/transport/wire"
)

// ErrForged reports a head, beat, part or proof that its owner did not make.
var ErrForged = errors.New("not made by its owner")

// MaxHead is the most bytes that a signed head may take.
const MaxHead = 1024

// MaxPosition is the most bytes of Head.Position.
const MaxPosition = 128

const (
	// headDomain keeps a head's signature from passing for any other of the node's.
	headDomain  = "tidewater manifest head\x00"
	counterBits = 24
	maxVersion  = 1<<VersionBits - 1
)

// VersionBits bounds a Version, since JSON clients read it as a float.
const VersionBits = 53

// Version orders an owner's manifests: its incarnation, then a counter.
type Version uint64

// FirstVersion returns the lowest version that an incarnation can sign.
func FirstVersion(incarnation uint64) Version { return Version(incarnation << counterBits) }

// Incarnation returns the start of the owner in which v was signed.
func (v Version) Incarnation() uint64 { return uint64(v >> counterBits) }

// CapSize is the bytes of Head.Cap.
const CapSize = 96

// Head is the signed root of one version. It is immutable.
type Head struct {
	Owner   wire.NodeID
	Version Version
	// Addendum is 0 in a version, and counts the addenda to one from 1.
	Addendum uint32
	Seq      uint64 // this version covers at least the writes up to Seq
	Roster   uint64 // the version of the owner's newest roster
	Records  int64  // an estimate: writes that widen nothing make no new version
	Signed   int64  // microseconds since 1970, by the owner's clock
	// FirstEra is set if the pledge names a mirror, and is the start of the owner's history as a token would name it.
	// Only a mirror that answers under a lease can say that it holds that; see witness.NamingPledge.
	FirstEra Era
	// Machine is the ordinal of the owner's machine that signed.
	Machine int
	// Position is the place in its archive's log that an addendum stands for, as the register encodes it, or nil.
	Position []byte
	// Cap is the top of the tree over the owner's tiers, or zero. Stack counts its changes.
	Stack uint8
	Cap   [CapSize]byte

	// The versions of the code that read the owner's records: its geometry, times and grid, and its words and keys.
	placeVersion, wordVersion uint64
	// later says that the head or a part has something that this build may not skip.
	later      bool
	signedGaps summary.Gaps
	signedLull lull
	anchor     partDigest // link 0 of the chain of beats
	parts      []partRef  // those that are not empty, in order of tag
	signed     []byte
}

// Era is the full name of one start of an owner, and the write sequence that it found.
type Era struct{ Name, Start uint64 }

// KeepsLeases reports whether the owner's release keeps the leases of mirrors, as a node and as a witness. Those that do
// not are the ones that derive keys as commit 1a33730 did.
func (h *Head) KeepsLeases() bool { return h.wordVersion > 2<<8|5 }

// Bytes returns the signed head, for relaying. The caller must not change it.
func (h *Head) Bytes() []byte { return h.signed }

// ReleasedCanCheck reports whether a member of release 0.3.0 would accept the head. If not, it must not be sent to one.
func (h *Head) ReleasedCanCheck() bool { return h.Machine == 0 }

// The fields of a head. An Ed25519 signature of headDomain, the alliance and the fields follows them.
const (
	headOwner = (iota+1)*wire.Field | wire.Required
	headVersion
	headSeq
	headRoster
	headRecords
	headSigned
	headPlaceVersion
	headWordVersion
	headGaps
	headLullFrom
	headLullLength
	headAddendum
	headAnchor = (iota+1)*wire.Field | wire.Required | wire.Blob
	headParts  // for each: tag | size | added | digest (16)

	headEraName, headEraStart = 20 * wire.Field, 21 * wire.Field

	headMachine  = 22*wire.Field | wire.Required
	headPosition = 23*wire.Field | wire.Blob
	headStack    = 24 * wire.Field
	headCap      = 25*wire.Field | wire.Blob
)

func (h *Head) appendFields(b []byte) []byte {
	b = wire.AppendUint(b, headOwner, h.Owner)
	b = wire.AppendUint(b, headVersion, h.Version)
	b = wire.AppendUint(b, headAddendum, h.Addendum)
	b = wire.AppendUint(b, headSeq, h.Seq)
	b = wire.AppendUint(b, headRoster, h.Roster)
	b = wire.AppendUint(b, headRecords, h.Records)
	b = wire.AppendInt(b, headSigned, h.Signed)
	b = wire.AppendUint(b, headPlaceVersion, h.placeVersion)
	b = wire.AppendUint(b, headWordVersion, h.wordVersion)
	b = wire.AppendUint(b, headGaps, h.signedGaps)
	b = wire.AppendInt(b, headLullFrom, h.signedLull.from/second)
	b = wire.AppendUint(b, headLullLength, h.signedLull.seconds)
	b = wire.AppendUint(wire.AppendUint(b, headEraName, h.FirstEra.Name), headEraStart, h.FirstEra.Start)
	b = wire.AppendUint(b, headMachine, h.Machine)
	if h.Position != nil {
		b = wire.AppendBlob(b, headPosition, h.Position)
	}
	if b = wire.AppendUint(b, headStack, h.Stack); h.Cap != [CapSize]byte{} {
		b = wire.AppendBlob(b, headCap, h.Cap[:])
	}
	b = wire.AppendBlob(b, headAnchor, h.anchor[:])
	return wire.AppendNested(b, headParts, h.appendParts)
}

// appendMessage appends what a head's signature is of.
func appendMessage(dst []byte, alliance roster.Digest, fields []byte) []byte {
	return append(append(append(dst, headDomain...), alliance[:]...), fields...)
}

func signFields(fields []byte, key ed25519.PrivateKey, alliance roster.Digest) []byte {
	return append(fields, voi.Sign(voi.PrivateKey(key), appendMessage(nil, alliance, fields))...)
}

// fieldsOf returns a signed head without its signature.
func fieldsOf(signed []byte) wire.Fields {
	f := wire.NewFields(signed[:max(len(signed)-ed25519.SignatureSize, 0)])
	if len(signed) <= ed25519.SignatureSize || len(signed) > MaxHead {
		f.Fail()
	}
	return f
}

// Peek returns what a head claims, so that a known one costs no signature check.
func Peek(signed []byte) (owner wire.NodeID, version Version, err error) {
	f := fieldsOf(signed)
	for f.Next() {
		switch f.Tag {
		case headOwner:
			owner = wire.NodeID(f.Bounded(math.MaxInt32))
		case headVersion:
			version = Version(f.Bounded(maxVersion))
		}
	}
	if err := f.Err(); err != nil {
		return 0, 0, fmt.Errorf("manifest head: %w", err)
	}
	return owner, version, nil
}

// Verify checks a head against the key of whichever of its owner's machines it names. A head that
// the same key signed in another alliance does not pass. Verify copies signed.
func Verify(signed []byte, owner *roster.Member, alliance roster.Digest) (*Head, error) {
	h, err := ReadAuthenticated(signed)
	if err != nil {
		return nil, err
	}
	var buf [len(headDomain) + len(alliance) + MaxHead]byte
	end := len(signed) - ed25519.SignatureSize
	// This takes half the standard library's time.
	if key := owner.MachineKey(h.Machine); key == nil || !voi.Verify(voi.PublicKey(key), appendMessage(buf[:0], alliance, signed[:end]), signed[end:]) {
		return nil, fmt.Errorf("head of member %d: %w", h.Owner, ErrForged)
	}
	return h, nil
}

// ReadAuthenticated is [Verify] without the check, for bytes that the caller has proved to come from their owner.
func ReadAuthenticated(signed []byte) (*Head, error) {
	h, f := new(Head), fieldsOf(signed)
	for f.Next() {
		switch f.Tag {
		case headOwner:
			h.Owner = wire.NodeID(f.Bounded(math.MaxInt32))
		case headVersion:
			h.Version = Version(f.Bounded(maxVersion))
		case headAddendum:
			h.Addendum = uint32(f.Bounded(maxAddendum))
		case headSeq:
			h.Seq = f.Uint()
		case headRoster:
			h.Roster = f.Uint()
		case headRecords:
			h.Records = int64(f.Bounded(math.MaxInt64))
		case headSigned:
			h.Signed = f.Int()
		case headPlaceVersion:
			h.placeVersion = f.Uint()
		case headWordVersion:
			h.wordVersion = f.Uint()
		case headGaps:
			h.signedGaps = summary.Gaps(f.Bounded(int(summary.Anything)))
		case headLullFrom:
			h.signedLull.from = record.Time(f.Int()) * second
		case headLullLength:
			h.signedLull.seconds = uint32(f.Bounded(math.MaxUint32))
		case headEraName:
			h.FirstEra.Name = f.Uint()
		case headEraStart:
			h.FirstEra.Start = f.Uint()
		case headMachine:
			h.Machine = f.Bounded(wire.MaxMachines - 1)
		case headPosition:
			h.Position = bytes.Clone(f.Blob())
		case headStack:
			h.Stack = uint8(f.Bounded(math.MaxUint8))
		case headCap:
			f.Fixed(h.Cap[:])
		case headAnchor:
			f.Fixed(h.anchor[:])
		case headParts:
			f.Check(h.readParts(f.Blob()))
		default:
			f.Unknown()
		}
	}
	err := f.Err()
	if h.later = errors.Is(err, wire.ErrUnsupported); err != nil && !h.later {
		return nil, fmt.Errorf("head of member %d: %w", h.Owner, err)
	}
	h.signed = bytes.Clone(signed)
	return h, nil
}
