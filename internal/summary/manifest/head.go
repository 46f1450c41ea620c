package manifest

import (
	"cmp"
	"errors"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest/released"
)

// ErrForged reports a head, beat, part or proof that its owner did not make.
var ErrForged = errors.New("not made by its owner")

// MaxHead is the most bytes that a signed head may take.
const MaxHead = 1024

const (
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
	Roster   uint64 // the version of the owner's newest roster, or zero from a mirror, whose node may have a later one
	Records  int64  // an estimate: writes that widen nothing make no new version
	Signed   int64  // microseconds since 1970, by the owner's clock
	// Maker is that of the write at Seq. It is zero if there may be later ones, and from an earlier release.
	Maker changes.Maker
	// FirstEra is set if the pledge names a mirror, and is the start of the owner's history as a token would name it.
	// Only a mirror that answers under a lease can say that it holds that; see vouching.NamingPledge.
	FirstEra Era
	// Machine is the ordinal of the owner's machine that signed.
	Machine int
	// nodeRoster takes the place of Roster in a mirror's head; see RanWith.
	nodeRoster uint64
	// Cap is the top of the tree over the owner's tiers, or zero.
	Cap [CapSize]byte

	// The versions of the code that read the owner's records: its geometry, times and grid, and its words and keys.
	placeVersion, wordVersion uint64
	// later says that the head or a part has something that this build may not skip.
	later       bool
	signedGaps  summary.Gaps
	signedLull  lull
	anchor      Link       // link 0 of the chain of beats
	partsDigest partDigest // see digestOf

	form   form
	listed []released.Part // of the released form alone
	key    *certifiedKey   // of the RSA form alone
	signed []byte          // without the certificate
}

// Era is the full name of one start of an owner, and the write sequence that it found.
type Era struct{ Name, Start uint64 }

// RanWith returns the version of a roster that the owner's node had run with when the head was signed, or zero.
// Unlike Roster, it does not say that the node has no later one.
func (h *Head) RanWith() uint64 { return cmp.Or(h.Roster, h.nodeRoster) }

// KeepsLeases reports whether the owner's release keeps the leases of mirrors, as a node and as a witness. Those that do
// not are the ones that derive keys as commit 1a33730 did.
func (h *Head) KeepsLeases() bool { return h.wordVersion > 2<<8|5 }

// The fields of a head. Package released has those with the numbers 1, 2, 14 and 22.
const (
	headSeq = (iota+3)*wire.Field | wire.Required
	headRoster
	headRecords
	headSigned
	headPlaceVersion
	headWordVersion
	headGaps
	headLullFrom
	headLullLength
	headAddendum

	headAnchor   = 13*wire.Field | wire.Required | wire.Blob
	headParts    = 15*wire.Field | wire.Required | wire.Blob
	headEraName  = 20 * wire.Field
	headEraStart = 21 * wire.Field
	headMaker    = 26 * wire.Field
	headCap      = 25*wire.Field | wire.Blob

	headNodeRoster = 27 * wire.Field
	headMakerRest  = 28 * wire.Field
)

func (h *Head) appendFields(b []byte) []byte {
	b = wire.AppendUint(b, headAddendum, h.Addendum)
	b = wire.AppendUint(b, headSeq, h.Seq)
	b = wire.AppendUint(b, headMaker, uint32(h.Maker.Low()))
	b = wire.AppendUint(b, headMakerRest, h.Maker.Rest())
	b = wire.AppendUint(b, headRoster, h.Roster)
	b = wire.AppendUint(b, headNodeRoster, h.nodeRoster)
	b = wire.AppendUint(b, headRecords, h.Records)
	b = wire.AppendInt(b, headSigned, h.Signed)
	b = wire.AppendUint(b, headPlaceVersion, h.placeVersion)
	b = wire.AppendUint(b, headWordVersion, h.wordVersion)
	b = wire.AppendUint(b, headGaps, h.signedGaps)
	b = wire.AppendInt(b, headLullFrom, h.signedLull.from/second)
	b = wire.AppendUint(b, headLullLength, h.signedLull.seconds)
	b = wire.AppendUint(wire.AppendUint(b, headEraName, h.FirstEra.Name), headEraStart, h.FirstEra.Start)
	if h.Cap != [CapSize]byte{} {
		b = wire.AppendBlob(b, headCap, h.Cap[:])
	}
	b = wire.AppendBlob(b, headParts, h.partsDigest[:])
	return wire.AppendBlob(b, headAnchor, h.anchor[:h.Chain().LinkSize()])
}

func (h *Head) readFields(fields []byte) error {
	f := wire.NewFields(fields)
	for f.Next() {
		switch f.Tag {
		case headAddendum:
			h.Addendum = uint32(f.Bounded(maxAddendum))
		case headSeq:
			h.Seq = f.Uint()
		case headMaker:
			h.Maker = changes.Maker(f.Bounded(math.MaxUint16)).WithRest(h.Maker.Rest())
		case headMakerRest:
			h.Maker = h.Maker.WithRest(f.Uint())
		case headRoster:
			h.Roster = f.Uint()
		case headNodeRoster:
			h.nodeRoster = f.Uint()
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
		case headCap:
			f.Fixed(h.Cap[:])
		case headAnchor:
			f.Fixed(h.anchor[:h.Chain().LinkSize()])
		case headParts:
			f.Fixed(h.partsDigest[:])
		default:
			h.readReleasedField(&f)
		}
	}
	if h.later = errors.Is(f.Err(), wire.ErrUnsupported); h.later {
		return nil
	}
	return f.Err()
}
