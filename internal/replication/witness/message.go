package witness

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"slices"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
)

// A witness keeps one stamp in each of three slots for an owner: the highest that it was told.
//
//	slot      Major          Minor        Tag
//	claim     incarnation    its Place    the process's nonce
//	progress  incarnation    sequence     the nonce of the process that wrote it
//	header    pledge number  incarnation  the pledge's digest; see tag
const (
	claim = iota
	progress
	header
	slots
)

// stamp is a statement that an owner signs, so that a witness can withhold it but
// not invent it. The signature covers the alliance. The zero value is no statement.
type stamp struct {
	_                 struct{} `cbor:",toarray"`
	Major, Minor, Tag uint64
	// Witnesses are those of a header's pledge, and Before those of the committed pledge before it. In a claim, Before
	// holds the Config's Machine, and Witnesses its homeTerms.
	Witnesses, Before []wire.NodeID
	Signature         []byte
}

func (s stamp) exists() bool { return len(s.Signature) > 0 }

func (s stamp) outranks(o stamp) bool {
	return s.exists() && (!o.exists() || s.Major > o.Major || s.Major == o.Major && s.Minor > o.Minor)
}

func (s stamp) same(o stamp) bool {
	return s.exists() == o.exists() && s.Major == o.Major && s.Minor == o.Minor && s.Tag == o.Tag
}

// name stands for a claim, or for the lack of one. It is never 0.
func (s stamp) name() uint64 { return s.Tag | 1 }

func (s stamp) appendFields(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, s.Major), s.Minor)
	dst = binary.LittleEndian.AppendUint64(dst, s.Tag)
	return pledge.AppendWitnesses(pledge.AppendWitnesses(dst, s.Witnesses), s.Before)
}

// What a stamp's signature covers starts with stampContext and the alliance. Up to release
// 0.2.0 it started with unboundContext alone, and witnesses may still hold such stamps.
const stampContext, unboundContext = "tidewater stamp 2\x00", "tidewater stamp 1\x00"

func contextOf(alliance roster.Digest) string { return stampContext + string(alliance[:]) }

func (s stamp) signedText(context string, slot int) []byte {
	return s.appendFields(append([]byte(context), byte(slot)))
}

func (s stamp) verify(context string, slot int, key ed25519.PublicKey) bool {
	return voi.Verify(voi.PublicKey(key), s.signedText(context, slot), s.Signature)
}

// signer signs stamps for one key in one alliance.
type signer struct {
	key     ed25519.PrivateKey
	context string
}

func (by signer) sign(slot int, s stamp) stamp {
	s.Signature = voi.Sign(voi.PrivateKey(by.key), s.signedText(by.context, slot))
	return s
}

// wasSigned reports whether the holder of key signed a stamp, in this alliance or before stamps named one.
func (by signer) wasSigned(s stamp, slot int, key ed25519.PublicKey) bool {
	return s.verify(by.context, slot, key) || s.verify(unboundContext, slot, key)
}

// append encodes a stamp:
//
//	exists | major | minor | tag u64 | witnesses | witnesses before | signature (64)
func (s stamp) append(dst []byte) []byte {
	dst = wire.AppendBool(dst, s.exists())
	if !s.exists() {
		return dst
	}
	return append(s.appendFields(dst), s.Signature...)
}

func readStamp(r *wire.Reader) stamp {
	if !r.Bool() {
		return stamp{}
	}
	return stamp{
		Major: r.Uvarint(), Minor: r.Uvarint(), Tag: r.Uint64(),
		Witnesses: pledge.ReadWitnesses(r), Before: pledge.ReadWitnesses(r),
		Signature: slices.Clone(r.Take(ed25519.SignatureSize)),
	}
}

type messageKind uint8

const (
	tell      messageKind = iota // owner to witness: store these stamps, and echo. With no stamps it polls any member.
	report                       // a tell that is echoed only if its claim is not the one stored, so that the sender stops
	echo                         // witness to owner: the stamps that it holds
	addendum                     // a bare append, in the form of release 0.3.0
	receipt                      // its report
	inquiry                      // witness to witness: what do you hold of this owner?
	testimony                    // the answer to an inquiry
	plea                         // witness to juror: this owner is back, so drop its closing
	assent                       // the answer to a plea
)

// message is any message of this package. Each kind uses only some of the fields.
type message struct {
	kind   messageKind
	stamps [slots]stamp
	// nonce names the witness's process. A tell that repeats it was made after that
	// process started, so its header is at least as high as any that the witness forgot.
	// In a mirror's inquiry it names the mirror's process, and asks for a lease.
	nonce uint64
	// asker names the process that made a request. A reply that repeats it was made after that process started.
	asker uint64
	// over, unless it is 0, names the claim that a tell's claim may replace; see stamp.name.
	over uint64

	// sent is when the owner made a request, by its own clock, and round numbers an addendum. The reply repeats both.
	sent  time.Duration
	round uint64
	// about is the owner that an inquiry, a plea or their answer concerns.
	about wire.NodeID
	// head and delta are a manifest. have, unless it is nil, lists the parts from which a delta must start.
	head, delta, have []byte

	// confirmed says in an echo that the witness vouches for the header's number, in a receipt
	// that it may list the manifest, and in a tell that the owner's writes need no addenda.
	confirmed bool
	// joint says in a tell or a testimony that the header's pledge is being handed over; see pledgeChain.handsOver.
	joint bool
	// closed says in an echo or a testimony that the witness has closed the owner, and in a tell that any may have.
	closed bool
	// leaving says in an echo that its sender has given notice, and needs in a tell that the owner cannot do without it yet.
	leaving, needs bool
	// knowsRegisters says that the sender is of a later release than 0.3.0. encode always sets it.
	knowsRegisters bool
	// knowsHomeLeases says the same of 0.5.0.
	knowsHomeLeases bool
	// parting says that an echo came by Witness.Parted. It is not encoded.
	parting bool

	roster uint64 // the version of the witness's roster, or in an inquiry of the mirror's

	// The rest is set only by a witness.
	steps   [][]byte // in a testimony to a mirror, the next steps that its roster lacks
	doubt   bool     // the witness knows that it may have forgotten something
	unsure  bool     // its process does not yet know that it is the only one; see voice
	extent  *extent  // in an echo, how far the sender's own disk goes, or nil
	beside  bool     // in an echo, an earlier process with its key may still be answering clients
	current bool     // in an echo, the sender answers searches, and roster is the newest that it has stored
	leases  leases   // in a receipt, those that it has lately given to the owner's mirror
	// dropped has, in an echo, the keys whose admission the sender knows to have been dropped.
	dropped []ed25519.PublicKey
	// rechartered says in an echo that the sender is a founder which had witnesses under another charter.
	rechartered bool
}

// The fields of a message. A stamp is as stamp.append gives it.
const (
	tagKind      = 1*wire.Field | wire.Number | wire.Required
	tagClaim     = 2*wire.Field | wire.Blob
	tagProgress  = 3*wire.Field | wire.Blob
	tagHeader    = 4*wire.Field | wire.Blob
	tagNonce     = 5*wire.Field | wire.Number
	tagAsker     = 6*wire.Field | wire.Number
	tagRoster    = 7*wire.Field | wire.Number
	tagConfirmed = 8*wire.Field | wire.Number
	tagDoubt     = 9*wire.Field | wire.Number
	tagSent      = 10*wire.Field | wire.Number
	tagRound     = 11*wire.Field | wire.Number
	tagAbout     = 12*wire.Field | wire.Number
	tagHead      = 13*wire.Field | wire.Blob
	tagDelta     = 14*wire.Field | wire.Blob
	tagHave      = 15*wire.Field | wire.Blob
	tagOver      = 16*wire.Field | wire.Number
	tagJoint     = 17*wire.Field | wire.Number
	tagUnsure    = 18*wire.Field | wire.Number
	tagStep      = 19*wire.Field | wire.Blob // one for each
	tagBeside    = 20*wire.Field | wire.Number
	tagRegisters = 21*wire.Field | wire.Number
	tagExtent    = 24*wire.Field | wire.Blob
	tagCurrent   = 25*wire.Field | wire.Number
	tagLeases    = 30*wire.Field | wire.Blob
	tagDropped   = 31*wire.Field | wire.Blob // one for each
	tagRecharter = 44*wire.Field | wire.Number
	tagHome      = 27*wire.Field | wire.Number
	tagClosed    = 45*wire.Field | wire.Number
	tagLeaving   = 46*wire.Field | wire.Number
	tagNeeds     = 47*wire.Field | wire.Number
)

// maxSteps bounds the roster steps in one testimony.
const maxSteps = 16

var stampTags = [slots]wire.Tag{claim: tagClaim, progress: tagProgress, header: tagHeader}

func (m *message) encode() []byte {
	dst := wire.AppendUint(make([]byte, 0, 340+len(m.head)+len(m.delta)+len(m.have)), tagKind, m.kind)
	for slot, s := range m.stamps {
		if s.exists() {
			dst = wire.AppendNested(dst, stampTags[slot], s.append)
		}
	}
	dst = wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, tagNonce, m.nonce), tagAsker, m.asker), tagRoster, m.roster)
	dst = wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, tagSent, m.sent), tagRound, m.round), tagAbout, m.about)
	dst = wire.AppendFlag(wire.AppendUint(dst, tagOver, m.over), tagJoint, m.joint)
	dst = wire.AppendFlag(wire.AppendFlag(dst, tagUnsure, m.unsure), tagBeside, m.beside)
	dst = wire.AppendFlag(wire.AppendFlag(dst, tagCurrent, m.current), tagRegisters, true)
	dst = wire.AppendFlag(wire.AppendFlag(dst, tagRecharter, m.rechartered), tagHome, true)
	dst = wire.AppendFlag(wire.AppendFlag(wire.AppendFlag(dst, tagClosed, m.closed), tagLeaving, m.leaving), tagNeeds, m.needs)
	if m.head != nil {
		dst = wire.AppendBlob(wire.AppendBlob(dst, tagHead, m.head), tagDelta, m.delta)
	}
	for _, step := range m.steps {
		dst = wire.AppendBlob(dst, tagStep, step)
	}
	for _, key := range m.dropped {
		dst = wire.AppendBlob(dst, tagDropped, key)
	}
	if m.have != nil {
		dst = wire.AppendBlob(dst, tagHave, m.have)
	}
	if m.extent != nil {
		dst = wire.AppendNested(dst, tagExtent, m.extent.append)
	}
	if m.leases != (leases{}) {
		dst = wire.AppendNested(dst, tagLeases, m.leases.append)
	}
	return wire.AppendFlag(wire.AppendFlag(dst, tagConfirmed, m.confirmed), tagDoubt, m.doubt)
}

// decode returns wire.ErrUnsupported for a kind of message or a required field that this build does not know.
func decode(body []byte) (m message, err error) {
	f := wire.NewFields(body)
	for f.Next() {
		switch f.Tag {
		case tagKind:
			if m.kind = messageKind(f.Uint()); f.Uint() > uint64(assent) {
				f.Unknown()
			}
		case tagClaim, tagProgress, tagHeader:
			r := wire.NewReader(f.Blob())
			m.stamps[slices.Index(stampTags[:], f.Tag)] = readStamp(&r)
			f.Check(r.Done())
		case tagNonce:
			m.nonce = f.Uint()
		case tagAsker:
			m.asker = f.Uint()
		case tagRoster:
			m.roster = f.Uint()
		case tagConfirmed:
			m.confirmed = f.Flag()
		case tagRecharter:
			m.rechartered = f.Flag()
		case tagDoubt:
			m.doubt = f.Flag()
		case tagSent:
			m.sent = time.Duration(f.Bounded(math.MaxInt64))
		case tagRound:
			m.round = f.Uint()
		case tagAbout:
			m.about = wire.NodeID(f.Bounded(math.MaxInt32))
		case tagOver:
			m.over = f.Uint()
		case tagJoint:
			m.joint = f.Flag()
		case tagRegisters:
			m.knowsRegisters = f.Flag()
		case tagHome:
			m.knowsHomeLeases = f.Flag()
		case tagClosed:
			m.closed = f.Flag()
		case tagLeaving:
			m.leaving = f.Flag()
		case tagNeeds:
			m.needs = f.Flag()
		case tagBeside:
			m.beside = f.Flag()
		case tagCurrent:
			m.current = f.Flag()
		case tagUnsure:
			m.unsure = f.Flag()
		case tagHead:
			m.head = copyBlob(&f, manifest.MaxHead)
		case tagDelta:
			m.delta = copyBlob(&f, manifest.MaxDelta)
		case tagExtent:
			r := wire.NewReader(f.Blob())
			m.extent = readExtent(&r)
			f.Check(r.Done())
		case tagLeases:
			r := wire.NewReader(f.Blob())
			m.leases = readLeases(&r)
			f.Check(r.Done())
		case tagStep:
			if len(m.steps) < maxSteps {
				m.steps = append(m.steps, copyBlob(&f, math.MaxUint16))
			}
		case tagDropped:
			if len(f.Blob()) != ed25519.PublicKeySize {
				f.Fail()
			} else if len(m.dropped) < roster.MaxDropped {
				m.dropped = append(m.dropped, slices.Clone(f.Blob()))
			}
		case tagHave:
			m.have = copyBlob(&f, manifest.MaxHead)
		default:
			f.Unknown()
		}
	}
	return m, f.Err()
}

// copyBlob returns a copy of a field of at most limit bytes, which is never nil.
func copyBlob(f *wire.Fields, limit int) []byte {
	if len(f.Blob()) > limit {
		f.Fail()
		return nil
	}
	return append([]byte{}, f.Blob()...)
}
