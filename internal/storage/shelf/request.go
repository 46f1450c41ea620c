package shelf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/words"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/transport/admission"
)

// Op is what a request wants done.
type Op uint8

// The operations, each with the fields of a Request that it uses, and then its reply.
const (
	OpSearch Op = iota + 1 // Parts, Data (a query), Page, At (its limit), Fetch, Written (for a window); as in AppendResult
	OpBodies               // Parts, Data (places), Fetch.Bytes; the bodies of the first of those places, at least one
	OpFind                 // Parts, Data (ids); for each live one: its index uvarint | place
	OpStats                // Parts, Data (words); the length of the live docs, and how many have each word, as uvarints
	OpPing                 // nothing; nothing. It waits for a worker, as a search does
	OpSurvey               // Epoch, Keys, Names, Afresh, At; an Inventory. With no Epoch it tells the shelf only At

	OpRead // Digest, At; the piece of the file with that number
	// OpEntries: Transfer, Names, At (how many bytes it has had); the next piece of one run with the entries of the first
	// of those segments, as | how many, less one, uvarint | bytes after this piece uvarint | length, piece |
	OpEntries
	OpSketch  // Digest; its index.Sketch
	OpHold    // Names; nothing. Those files stay for HoldTime
	OpPut     // Transfer, At, Data; nothing. It appends to a draft, which lasts as long as the connection
	OpSeal    // Transfer, Digest; a Description. The draft is then a durable segment
	OpAbandon // Transfer; nothing
	OpKeep    // Epoch, Digest, At (its size), Sources; a Description. The shelf copies the file unless it has a sound one
	OpMerge   // Epoch, Parts, Written, Data (regions), At (the most docs in an output), Afresh; as in Merged.Append
	OpDrop    // Epoch, Digest, At (its Held.Stamp); nothing
	OpRemains // Digest, At; that piece as it lies, unchecked
	// OpMend: Epoch, Digest, At (its size), Sources (with damaged copies), Data (its whole Part), Written, MayLose; as for
	// OpMerge. If the copies together have the whole file, that is the output. If no record is left, there is none.
	OpMend

	// These are for a fold whose tiers the shelves make. Release 0.5.0 refuses them.

	OpSlice  // Names, At (a slice of the keys), Data (whether with ids, 1); as in AppendSlice
	OpMake   // Names, Sources, Data, as in Making; the plan of a tier or one of its layers, as in AppendMade
	OpFolded // Names; nothing. The shelf removes the entries of those, once they are no longer held

	OpSuggest // Parts, Data (typed words); a suggest.Found. Release 0.5.0 refuses it

	lastOp = OpSuggest
)

// Reads reports whether an operation waits its turn among searches.
func (op Op) Reads() bool { return op < OpSurvey || op == OpSuggest }

// Lane returns the connection that an operation uses.
func (op Op) Lane() Lane {
	if op.Reads() || op == OpSurvey {
		return Quick
	}
	return Bulk
}

// HoldTime is how long a shelf keeps a file after any request has read or held it. It outlasts every search.
const HoldTime = 15 * time.Second

// Request is one call of a shelf.
//
//	place:       | index in Parts uvarint | doc uvarint |
//	ids, words:  | length, text ... |
type Request struct {
	Op Op
	// Within is how long the caller will wait, or zero if it does not say.
	Within time.Duration
	// Epoch is that in which the sender leads the archive. A shelf refuses a lower one than it has seen.
	Epoch uint64
	Parts []byte // a run of Part
	Data  []byte
	Page  []byte // a query.Page
	Fetch index.Fetch
	// Keys are all who may call the shelf, and Names the segments that it is to have.
	Keys   []layout.Key
	Names  []layout.Name
	Digest layout.Digest
	// In the survey of a node or mirror, At is the sequence after the last at which it has given up records.
	Transfer, At uint64
	Sources      []layout.Shelf
	// Written is the index.Part.Written of each of Parts.
	Written []uint64
	// Afresh has a merge take nothing from its inputs but their live records. It then has one output.
	// A survey has the shelf give up all uploads, whoever began them.
	Afresh bool
	// MayLose lets a mending leave out the records that cannot be read.
	MayLose bool
	// Bid is that of a search. A shelf whose price is higher replies Busy.
	Bid admission.Bid
	// TellsLag lets a read's reply begin with Behind. No head of 0.5.0 says so.
	TellsLag bool
}

const (
	number = wire.Number | wire.Required
	blob   = wire.Blob | wire.Required

	tagOp       = 1*wire.Field | number
	tagWithin   = 2*wire.Field | number // in microseconds
	tagEpoch    = 3*wire.Field | number
	tagParts    = 4*wire.Field | blob
	tagData     = 5*wire.Field | blob
	tagPage     = 6*wire.Field | blob
	tagHits     = 7*wire.Field | number
	tagBytes    = 8*wire.Field | number
	tagKey      = 9*wire.Field | blob // one for each
	tagNames    = 10*wire.Field | blob
	tagDigest   = 11*wire.Field | blob
	tagTransfer = 12*wire.Field | number
	tagAt       = 13*wire.Field | number
	tagSource   = 14*wire.Field | blob // one for each
	tagAfresh   = 15*wire.Field | number
	tagWritten  = 16*wire.Field | number // one for each
	tagMayLose  = 17*wire.Field | number

	tagBid      = 24*wire.Field | wire.Number
	tagTellsLag = 25*wire.Field | wire.Number
	// tagTokenizer has a shelf refuse to give entries with other words than the caller's, which would keep them for good.
	tagTokenizer = 18*wire.Field | number
)

// Append appends r for ParseRequest.
func (r *Request) Append(dst []byte) []byte {
	unlessEmpty := func(tag wire.Tag, b []byte) {
		if len(b) > 0 {
			dst = wire.AppendBlob(dst, tag, b)
		}
	}
	dst = wire.AppendUint(wire.AppendUint(dst, tagOp, r.Op), tagWithin, max(r.Within, 0).Microseconds())
	dst = wire.AppendUint(wire.AppendUint(dst, tagHits, r.Fetch.Hits), tagBytes, r.Fetch.Bytes)
	dst = wire.AppendUint(wire.AppendUint(dst, tagTransfer, r.Transfer), tagAt, r.At)
	dst = wire.AppendFlag(wire.AppendUint(dst, tagEpoch, r.Epoch), tagAfresh, r.Afresh)
	dst = wire.AppendFlag(dst, tagMayLose, r.MayLose)
	dst = wire.AppendFlag(wire.AppendUint(dst, tagBid, r.Bid), tagTellsLag, r.TellsLag)
	if r.Op == OpEntries {
		dst = wire.AppendUint(dst, tagTokenizer, words.Version)
	}
	unlessEmpty(tagParts, r.Parts)
	unlessEmpty(tagData, r.Data)
	unlessEmpty(tagPage, r.Page)
	unlessEmpty(tagNames, layout.AppendNames(nil, r.Names))
	if r.Digest != (layout.Digest{}) {
		unlessEmpty(tagDigest, r.Digest[:])
	}
	for _, seq := range r.Written {
		dst = wire.AppendInt(dst, tagWritten, int64(seq))
	}
	for i := range r.Keys {
		unlessEmpty(tagKey, r.Keys[i][:])
	}
	for i := range r.Sources {
		unlessEmpty(tagSource, r.Sources[i].Append(nil))
	}
	return dst
}

// ParseRequest decodes a request, which then aliases data.
func ParseRequest(data []byte) (r Request, _ error) {
	f := wire.NewFields(data)
	for f.Next() {
		switch f.Tag {
		case tagOp:
			if r.Op = Op(f.Uint()); f.Uint() > uint64(lastOp) {
				f.Unknown()
			}
		case tagWithin:
			r.Within = time.Duration(f.Bounded(math.MaxInt32)) * time.Microsecond
		case tagEpoch:
			r.Epoch = f.Uint()
		case tagParts:
			r.Parts = f.Blob()
		case tagData:
			r.Data = f.Blob()
		case tagPage:
			r.Page = f.Blob()
		case tagHits:
			r.Fetch.Hits = f.Bounded(math.MaxInt)
		case tagBytes:
			r.Fetch.Bytes = f.Bounded(math.MaxInt)
		case tagKey:
			r.Keys = append(r.Keys, layout.Key{})
			f.Fixed(r.Keys[len(r.Keys)-1][:])
		case tagNames:
			r.Names = layout.ReadNames(&f)
		case tagDigest:
			f.Fixed(r.Digest[:])
		case tagTransfer:
			r.Transfer = f.Uint()
		case tagAt:
			r.At = f.Uint()
		case tagSource:
			r.Sources = append(r.Sources, layout.ReadShelf(&f))
		case tagWritten:
			r.Written = append(r.Written, uint64(f.Int()))
		case tagTokenizer:
			if f.Uint() != words.Version {
				f.Unknown()
			}
		case tagMayLose:
			r.MayLose = f.Flag()
		case tagBid:
			r.Bid = admission.Bid(min(f.Uint(), math.MaxUint8))
		case tagTellsLag:
			r.TellsLag = f.Flag()
		case tagAfresh:
			r.Afresh = f.Flag()
		default:
			f.Unknown()
		}
	}
	return r, f.Err()
}

// Part names a segment and one version of its deletions.
//
//	| name u64 | deleted uvarint | and unless that is 0: sum u64 | count uvarint | doc uvarint ... |
type Part struct {
	Name layout.Name
	// Deleted and Sum are the count and the sum of the layout.Deletions.
	Deleted int
	Sum     uint64
	// Last is the last of those docs: all that the shelf may not have been sent.
	Last []uint32
}

// Append appends p for Read.
func (p *Part) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, uint64(p.Name)), uint64(p.Deleted))
	if p.Deleted == 0 {
		return dst
	}
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, p.Sum), uint64(len(p.Last)))
	for _, doc := range p.Last {
		dst = binary.AppendUvarint(dst, uint64(doc))
	}
	return dst
}

// Read reads the next part of a request, and reuses the memory of p.
func (p *Part) Read(r *wire.Reader) {
	*p = Part{Name: layout.Name(r.Uint64()), Deleted: r.Int(index.MaxDocs), Last: p.Last[:0]}
	if p.Deleted == 0 {
		return
	}
	p.Sum = r.Uint64()
	for range r.Int(min(p.Deleted, r.Len())) {
		p.Last = append(p.Last, uint32(r.Int(index.MaxDocs-1)))
	}
}

// Status is the first byte of a reply.
type Status uint8

// The statuses, each with what follows it.
const (
	OK             Status = iota + 1 // the payload
	Busy                             // nothing
	LacksFiles                       // the index in Parts of each, as uvarints
	LacksDeletions                   // likewise; the caller sends the whole of each list
	Deposed                          // the epoch that the shelf has seen, as a uvarint
	Failed                           // the cause, as text
	Behind                           // the shelf's lag in milliseconds, as a u8, and then the reply with its own status
)

// AppendLag begins the reply to a read that has waited for longer than is usual.
func (r *Request) AppendLag(dst []byte, lag time.Duration) []byte {
	if !r.TellsLag || lag < time.Millisecond {
		return dst
	}
	return append(dst, byte(Behind), uint8(min(lag.Milliseconds(), math.MaxUint8)))
}

// cutLag returns what AppendLag wrote, and the rest of the reply.
func cutLag(reply []byte) (lag time.Duration, rest []byte) {
	if len(reply) < 2 || Status(reply[0]) != Behind {
		return 0, reply
	}
	return time.Duration(reply[1]) * time.Millisecond, reply[2:]
}

// payloadOf returns what follows OK in a reply, or else the reply's error.
func payloadOf(reply []byte) ([]byte, error) {
	if len(reply) == 0 {
		return nil, wire.ErrMalformed
	}
	switch Status(reply[0]) {
	case OK:
		return reply[1:], nil
	case Busy:
		return nil, ErrBusy
	case LacksFiles:
		return nil, errLacksFile
	case LacksDeletions:
		return nil, errLacksDeletions
	case Deposed:
		epoch, _ := binary.Uvarint(reply[1:])
		return nil, DeposedBy(epoch)
	default:
		return nil, errors.New(string(reply[1:]))
	}
}

// DeposedBy is ErrDeposed with the epoch that the shelf has seen, or zero if it does not say.
type DeposedBy uint64

func (DeposedBy) Error() string { return ErrDeposed.Error() }
func (DeposedBy) Unwrap() error { return ErrDeposed }

var errLacksDeletions = errors.New("it lacks some deletions")

func blame(shelf *layout.Shelf, err error) error {
	if err == nil {
		return nil
	}
	return Blamed{*shelf, err}
}

// Blamed is the failure of one shelf.
type Blamed struct {
	layout.Shelf
	cause error
}

func (b Blamed) Error() string { return fmt.Sprintf("the shelf at %s: %v", b.Addr, b.cause) }
func (b Blamed) Unwrap() error { return b.cause }
