package register

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// Kind says what a message is for. Each request gets one Report.
type Kind uint8

// The kinds of message.
const (
	// Ask wants a Report, and perhaps a lease or entries.
	Ask Kind = iota + 1
	// Promise is an Ask that wants its Claim stored first.
	Promise
	// Append is an Ask of the leader's that wants its Tail and Entries stored first.
	Append
	// Drain asks the other machine how long its searches may still return some records that were deleted.
	Drain
	// Report says what its sender holds, once that is synced.
	Report
)

// Standing says how much a witness's Report counts.
type Standing uint8

// The standings.
const (
	// Refusing counts for nothing. The sender is no machine of the archive any more.
	Refusing Standing = iota
	// Forgetful is Abstaining with a folder that is known to be old. It counts only if all witnesses have replied.
	Forgetful
	// Abstaining has yet to catch up since its start. Only the first machine counts it, and never as a receipt.
	Abstaining
	// Voting counts in full.
	Voting
)

// Flags are the single bits of a message.
type Flags uint32

// The flags of a request.
const (
	wantsLease Flags = 1 << iota
	leads            // the sender leads the epoch of its Position
	sound            // it can show entries, so nobody should take over
	yields           // it has stopped taking writes, for the first machine to claim
)

// Bare marks an Append of a Sole machine, and its Report. Neither names the archive, and the Append has no Tail and no entries.
const Bare Flags = 1 << 4

// shaky marks a request of a machine on probation (health.go) or that onlyStandsIn, and the Report of a witness whose last sound leader was.
const shaky Flags = 1 << 5

// The flags of a Report.
const (
	ripe    Flags = 1 << (iota + 8) // the witness abstains, and may be caught up
	Led                             // this process of the witness has stored an Append while it voted
	eager                           // the first machine follows, and could lead
	drained                         // it answers a Drain
)

// Message is any message of the register. Each kind uses some of the fields.
type Message struct {
	Kind    Kind
	Archive Key
	// Process names the sender's. Nonce names the receiver's: in a Report always, and in an Append to catch it up.
	Process, Nonce uint64
	// Sent is when a request was made, by its sender's monotonic clock. No two are the same. The Report repeats it.
	Sent  time.Duration
	Flags Flags
	// Position and Promised say what the sender holds. A Report has the Tail and the Claim if they go beyond those of its request.
	Position
	Promised uint64
	Tail     *Tail
	Claim    Claim
	// Entries begin at the sequence From. An Ask with From wants them. Lacks is the first entry that an Append should have brought.
	From, Lacks uint64
	Entries     [][]byte
	// Fellows tells a witness that holds no tail whom it can ask for one.
	Fellows []Key
	IDs     []string // of a Drain

	Standing Standing
	// PromisedTo is the process whose claim the witness holds.
	PromisedTo uint64
	Leases     []Lease
	// Quiet is how long the witness has heard no sound leader, and Wait how long until it is ripe, or the answer to a Drain.
	Quiet, Wait time.Duration
	// Room is how many bytes of the archive's entries the witness has memory for. Release 0.4.0 sends none.
	Room int

	Rider
}

// Rider is what a message carries for package witness. The register reads only Holder.
type Rider struct {
	// Roster is the version of the sender's, and Steps are those that the receiver's lacks.
	Roster uint64
	Steps  [][]byte
	// Holder names the claim of the archive's node that the witness holds, or is zero.
	Holder uint64
	// Head and Delta are a manifest. Have, unless it is nil, lists the parts from which the next delta must start.
	Head, Delta, Have []byte
	// Stamps say which process makes a Bare Append, and how far it has written.
	Stamps []byte
	// Whole has the Delta start from nothing. It is not sent.
	Whole bool
}

// The fields of a message. Those from 4 to 7 are its Position.
const (
	tagKind       = 1*wire.Field | wire.Number | wire.Required
	tagArchive    = 2*wire.Field | wire.Blob | wire.Required
	tagProcess    = 3*wire.Field | wire.Number
	tagNonce      = 8*wire.Field | wire.Number
	tagSent       = 9*wire.Field | wire.Number
	tagFlags      = 10*wire.Field | wire.Number
	tagPromised   = 11*wire.Field | wire.Number
	tagTail       = 12*wire.Field | wire.Blob
	tagClaim      = 13*wire.Field | wire.Blob
	tagFrom       = 14*wire.Field | wire.Number
	tagLacks      = 15*wire.Field | wire.Number
	tagEntry      = 16*wire.Field | wire.Blob // one for each, as are the next two
	tagFellow     = 17*wire.Field | wire.Blob
	tagID         = 18*wire.Field | wire.Blob
	tagStanding   = 19*wire.Field | wire.Number
	tagPromisedTo = 20*wire.Field | wire.Number
	tagLease      = 21*wire.Field | wire.Blob // one for each
	tagQuiet      = 22*wire.Field | wire.Number
	tagWait       = 23*wire.Field | wire.Number
	tagRoster     = 24*wire.Field | wire.Number
	tagStep       = 25*wire.Field | wire.Blob // one for each
	tagHead       = 26*wire.Field | wire.Blob
	tagDelta      = 27*wire.Field | wire.Blob
	tagHolder     = 29*wire.Field | wire.Number
	tagHave       = 28*wire.Field | wire.Blob
	tagStamps     = 30*wire.Field | wire.Blob
	tagRoom       = 40*wire.Field | wire.Number
)

func (m *Message) has(f Flags) bool { return m.Flags&f != 0 }

func (m *Message) set(f Flags, on bool) {
	if on {
		m.Flags |= f
	}
}

// size returns about how many bytes the message takes.
func (m *Message) size() int {
	size := 160 + len(m.Claim.signed) + len(m.Head) + len(m.Delta) + len(m.Have) + len(m.Stamps)
	if m.Tail != nil {
		size += len(m.Tail.signed)
	}
	for _, e := range m.Entries {
		size += len(e) + 5
	}
	return size
}

// Cost returns about how many bytes the message makes its receiver sync or send.
func (m *Message) Cost() int {
	if m.Kind == Ask && m.From > 0 {
		return batchSize
	}
	return m.size()
}

// Encode returns the message's bytes.
func (m *Message) Encode() []byte {
	b := wire.AppendUint(make([]byte, 0, m.size()), tagKind, m.Kind)
	if !m.has(Bare) {
		b = wire.AppendBlob(b, tagArchive, m.Archive[:])
	}
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, tagProcess, m.Process), tagNonce, m.Nonce), tagSent, m.Sent)
	b = wire.AppendUint(wire.AppendUint(m.append(b), tagFlags, m.Flags), tagPromised, m.Promised)
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, tagFrom, m.From), tagLacks, m.Lacks), tagStanding, m.Standing)
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, tagPromisedTo, m.PromisedTo), tagQuiet, m.Quiet), tagWait, m.Wait)
	if b = wire.AppendUint(b, tagRoom, m.Room); m.Tail != nil {
		b = appendAny(b, tagTail, m.Tail.signed)
	}
	for _, l := range m.Leases {
		b = wire.AppendNested(b, tagLease, l.append)
	}
	b = appendKeys(appendAll(appendAll(appendAll(b, tagEntry, m.Entries), tagID, m.IDs), tagStep, m.Steps), tagFellow, m.Fellows)
	b = appendAny(appendAny(appendAny(appendAny(b, tagClaim, m.Claim.signed), tagHead, m.Head), tagDelta, m.Delta), tagHave, m.Have)
	return wire.AppendUint(wire.AppendUint(appendAny(b, tagStamps, m.Stamps), tagRoster, m.Roster), tagHolder, m.Holder)
}

// appendAny appends a field, unless it is nil.
func appendAny(b []byte, tag wire.Tag, blob []byte) []byte {
	if blob == nil {
		return b
	}
	return wire.AppendBlob(b, tag, blob)
}

func appendAll[T string | []byte](b []byte, tag wire.Tag, blobs []T) []byte {
	for _, blob := range blobs {
		b = wire.AppendBlob(b, tag, blob)
	}
	return b
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Decode reads a message, which does not alias body. It checks no signature.
func Decode(body []byte) (*Message, error) {
	m := new(Message)
	f := wire.NewFields(body)
	for f.Next() {
		if !m.read(&f) && !m.readRequest(&f) && !m.readReport(&f) && !m.readRider(&f) {
			f.Unknown()
		}
	}
	if f.Err() == nil && (m.Kind == 0 || m.Kind == Append && m.Tail == nil && !m.has(Bare) || m.Kind == Promise && m.Claim.Epoch == 0) {
		f.Fail()
	}
	return m, f.Err()
}

func (m *Message) readRequest(f *wire.Fields) bool {
	switch f.Tag {
	case tagKind:
		if m.Kind = Kind(min(f.Uint(), uint64(Report))); f.Uint() > uint64(Report) {
			f.Unknown()
		}
	case tagArchive:
		f.Fixed(m.Archive[:])
	case tagProcess:
		m.Process = f.Uint()
	case tagNonce:
		m.Nonce = f.Uint()
	case tagSent:
		m.Sent = time.Duration(f.Bounded(int(never)))
	case tagFlags:
		m.Flags = Flags(f.Uint())
	case tagPromised:
		m.Promised = uint64(f.Bounded(MaxEpoch))
	case tagTail:
		var err error
		m.Tail, err = parseTail(f.Blob())
		f.Check(err)
	case tagClaim:
		var err error
		m.Claim, err = parseClaim(f.Blob())
		f.Check(err)
	case tagFrom:
		m.From = f.Uint()
	case tagEntry:
		m.Entries = append(m.Entries, slices.Clone(f.Blob()))
	case tagFellow:
		m.Fellows = readWitness(f, m.Fellows)
	case tagID:
		m.IDs = append(m.IDs, string(f.Blob()))
	default:
		return false
	}
	return true
}

func (m *Message) readReport(f *wire.Fields) bool {
	switch f.Tag {
	case tagLacks:
		m.Lacks = f.Uint()
	case tagStanding:
		m.Standing = Standing(f.Bounded(int(Voting)))
	case tagPromisedTo:
		m.PromisedTo = f.Uint()
	case tagLease:
		l, err := parseLease(f.Blob())
		if f.Check(err); len(m.Leases) > maxLeases {
			f.Fail()
		}
		m.Leases = append(m.Leases, l)
	case tagRoom:
		m.Room = int(min(f.Uint(), Limit))
	case tagQuiet:
		m.Quiet = time.Duration(f.Bounded(int(never)))
	case tagWait:
		m.Wait = time.Duration(f.Bounded(int(time.Hour)))
	default:
		return false
	}
	return true
}

func (r *Rider) readRider(f *wire.Fields) bool {
	switch f.Tag {
	case tagRoster:
		r.Roster = f.Uint()
	case tagHolder:
		r.Holder = f.Uint()
	case tagStep:
		r.Steps = append(r.Steps, slices.Clone(f.Blob()))
	case tagStamps:
		r.Stamps = slices.Clone(f.Blob())
	case tagHead:
		r.Head = append([]byte{}, f.Blob()...)
	case tagDelta:
		r.Delta = append([]byte{}, f.Blob()...)
	case tagHave:
		r.Have = append([]byte{}, f.Blob()...)
	default:
		return false
	}
	return true
}
