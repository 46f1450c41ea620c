// Package ask defines what a planner and the node that it asks say to each other.
// Each message is a run of tagged fields. A parser's error is wire.ErrUnsupported
// if a later release has added a field that may not be skipped.
package ask

import (
	"encoding/binary"
	"math"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/transport/admission"
)

const (
	// DefaultDeadline is the time allowed for a search that names none.
	DefaultDeadline = 750 * time.Millisecond
	// MaxDeadline is the longest that any search may run.
	MaxDeadline = 10 * time.Second
	// Grace is how long after its deadline a planner may still return records.
	Grace = 50 * time.Millisecond
	// Hold is how long after that deadline an owner holds back the acknowledgement of their
	// deletes. It covers Grace and the reply's way out of its process.
	Hold = 2 * Grace
	// Linger is how much longer, at most, it holds them back for records that have yet to reach a client on another
	// machine. With a default deadline that is within what a start waits in any case.
	Linger = 9 * time.Second
	// maxWrites bounds Request.After, which needs one for each restart that its tokens span.
	maxWrites = query.MaxList
)

// Op is what an ask wants done. A node answers Unsupported to one that it does not know.
type Op uint8

// The operations.
const (
	OpSearch Op = iota + 1 // payload: Search; reply: Hits
	OpProve                // payload and reply: the manifest package's proofs of absence
	OpStats                // payload: a query; reply: Stats
	// OpCancel says that the request with this ID is no longer wanted, and ends its Linger and that of Asks. It has no Reply.
	OpCancel
	// OpRecall goes from an owner to a planner, which cancels those of Asks that are released. It has no Reply.
	OpRecall
	// OpPlan goes from a node to its own mirror, which runs a whole search for it. The planner package has its payloads.
	OpPlan
	// OpDate wants nothing but the Date of its reply.
	OpDate
	// OpTally asks a keeper how many of others' records have some words. The manifest package has its payloads.
	OpTally
	OpSuggest // payload: typed words; reply: a suggest.Found

	lastOp = OpSuggest
)

// ForKeeper reports whether a request is about the layers that a machine keeps, and not about its archive.
func (o Op) ForKeeper() bool { return o == OpProve || o == OpTally }

// Request is one ask.
type Request struct {
	ID uint64 // echoed in the reply
	Op Op
	// Budget is the time that the search had left when this was sent.
	Budget time.Duration
	// After lists writes that the owner must hold to answer.
	After []Write
	// Mirror and Pledge are set if the archive's mirror may answer: they are its name, and the number of the pledge that gives it.
	Mirror, Pledge uint64
	// Linger asks the owner to hold the records of its reply until they are released, if that comes after their Hold.
	Linger   bool
	Released Released
	// Asks are IDs of requests, for OpCancel and OpRecall.
	Asks []uint64
	// Compress says that the reply may be compressed, and that the way is slow enough for that to pay.
	Compress bool
	// Token says that the reader has given a token that the planner's node accepts. No earlier release says so.
	Token bool
	// AtHome says that the answer will be marked as unconfirmed. It counts only from a node's own planner.
	AtHome bool
	// Bid is the search's. An owner whose price is higher replies Busy.
	Bid     admission.Bid
	Report  admission.Report
	Payload []byte
}

// Write names one acknowledged write of an archive.
type Write struct{ Incarnation, Seq uint64 }

// The fields of a request and of a reply.
const (
	tagID      = 1*wire.Field | wire.Number | wire.Required
	tagPayload = 2*wire.Field | wire.Blob | wire.Required

	tagOp     = 3*wire.Field | wire.Number | wire.Required
	tagBudget = 5*wire.Field | wire.Number | wire.Required // in microseconds
	tagAfter  = 6*wire.Field | wire.Blob | wire.Required   // one for each: incarnation:uvarint | seq:uvarint

	// Field 9 was a price, and is not to be used again.
	tagLag     = 11*wire.Field | wire.Number // in microseconds
	tagLasting = 12*wire.Field | wire.Number
	tagBid     = 13*wire.Field | wire.Number

	tagMirror = 20*wire.Field | wire.Number
	tagPledge = 21*wire.Field | wire.Number
	tagLinger = 25*wire.Field | wire.Number

	tagPlanner = 14*wire.Field | wire.Number
	tagBelow   = 15*wire.Field | wire.Number
	tagAsk     = 26*wire.Field | wire.Number // one for each
	tagRecalls = 16*wire.Field | wire.Number

	tagToken  = 29*wire.Field | wire.Number
	tagAtHome = 45*wire.Field | wire.Number

	tagCompress = 17*wire.Field | wire.Number
	tagPlain    = 18*wire.Field | wire.Number | wire.Required

	tagStatus = 7*wire.Field | wire.Number | wire.Required
	tagLoad   = 8*wire.Field | wire.Number
	tagRate   = 30*wire.Field | wire.Number
	tagDate   = 31*wire.Field | wire.Number // in milliseconds
	tagRoster = 10*wire.Field | wire.Number | wire.Required
)

// Purpose returns what a request is for, and so its reply too.
func (r *Request) Purpose() wire.Purpose {
	switch r.Op {
	case OpSearch:
		if isPiece(r.Payload) {
			return wire.ForPiece
		}
	case OpProve, OpDate:
		return wire.ForProbe
	case OpStats, OpTally:
		return wire.ForStats
	case OpPlan:
		return wire.ForPlan
	}
	return wire.ForAsk
}

// Append encodes r.
func (r *Request) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(dst, tagID, r.ID), tagOp, r.Op)
	dst = wire.AppendUint(dst, tagBudget, max(r.Budget, 0).Microseconds())
	dst = wire.AppendUint(wire.AppendUint(dst, tagMirror, r.Mirror), tagPledge, r.Pledge)
	dst = wire.AppendFlag(wire.AppendFlag(dst, tagLinger, r.Linger), tagCompress, r.Compress)
	dst = wire.AppendUint(wire.AppendUint(dst, tagPlanner, r.Released.Planner), tagBelow, r.Released.Below)
	dst = wire.AppendFlag(wire.AppendFlag(dst, tagToken, r.Token), tagAtHome, r.AtHome)
	for _, id := range r.Asks {
		dst = wire.AppendUint(dst, tagAsk, id)
	}
	dst = appendReport(wire.AppendUint(dst, tagBid, r.Bid), r.Report)
	for _, w := range r.After {
		dst = wire.AppendNested(dst, tagAfter, func(b []byte) []byte {
			return binary.AppendUvarint(binary.AppendUvarint(b, w.Incarnation), w.Seq)
		})
	}
	return appendPayload(dst, r.Payload)
}

func appendReport(dst []byte, r admission.Report) []byte {
	return wire.AppendUint(wire.AppendUint(dst, tagLag, r.Lag.Microseconds()), tagLasting, r.Lasting)
}

// readReport reads a field of a report into r, and takes any other as unknown.
func readReport(f *wire.Fields, r *admission.Report) {
	switch f.Tag {
	case tagLag:
		r.Lag = time.Duration(min(f.Uint(), math.MaxUint32)) * time.Microsecond
	case tagLasting:
		r.Lasting = uint8(min(f.Uint(), math.MaxUint8))
	default:
		f.Unknown()
	}
}

func appendPayload(dst, payload []byte) []byte {
	if len(payload) == 0 {
		return dst
	}
	return wire.AppendBlob(dst, tagPayload, payload)
}

// ParseRequest decodes a request. Its payload aliases body. One that is not supported still has its ID.
func ParseRequest(body []byte) (r Request, err error) {
	f := wire.NewFields(body)
	for f.Next() {
		switch f.Tag {
		case tagID:
			r.ID = f.Uint()
		case tagOp:
			if r.Op = Op(f.Uint()); f.Uint() > uint64(lastOp) {
				f.Unknown()
			}
		case tagBudget:
			r.Budget = time.Duration(f.Bounded(int(MaxDeadline.Microseconds()))) * time.Microsecond
		case tagBid:
			r.Bid = admission.Bid(min(f.Uint(), math.MaxUint8))
		case tagMirror:
			r.Mirror = f.Uint()
		case tagPledge:
			r.Pledge = f.Uint()
		case tagLinger:
			r.Linger = f.Flag()
		case tagToken:
			r.Token = f.Flag()
		case tagAtHome:
			r.AtHome = f.Flag()
		case tagCompress:
			r.Compress = f.Flag()
		case tagPlanner:
			r.Released.Planner = f.Uint()
		case tagBelow:
			r.Released.Below = f.Uint()
		case tagAsk:
			if r.Asks = append(r.Asks, f.Uint()); len(r.Asks) > MaxRecalled || f.Uint() == 0 {
				f.Fail()
			}
		case tagAfter:
			in := wire.NewReader(f.Blob())
			r.After = append(r.After, Write{Incarnation: in.Uvarint(), Seq: in.Uvarint()})
			if in.Done() != nil || len(r.After) > maxWrites {
				f.Fail()
			}
		case tagPayload:
			r.Payload = payloadOf(&f)
		default:
			readReport(&f, &r.Report)
		}
	}
	return r, f.Err()
}

func payloadOf(f *wire.Fields) []byte {
	if len(f.Blob()) == 0 {
		return nil
	}
	return f.Blob()
}

// Status says whether an ask was answered.
type Status uint8

// The statuses. Any other counts as Failed.
const (
	OK         Status = iota + 1
	Busy              // shed, or it could no longer meet its deadline
	Recovering        // the node does not know that its disk is current; any payload says why, as text
	Failed
	Unsupported // the node's release lacks something that the ask needs
)

// Reply answers one Request. Every request that arrives gets one, however late,
// so that a planner can tell a slow node from a stopped one.
type Reply struct {
	ID     uint64
	Status Status
	// Load is the wait in the node's queue in milliseconds, up to 255.
	Load   uint8
	Report admission.Report
	// Rate is the asks a second that the machine has lately received.
	Rate uint64
	// Roster is the version of the node's roster.
	Roster uint64
	// Date is the sender's time of day in microseconds, cut to a millisecond. Release 0.4.0 gives none.
	Date int64
	// Recalls says that the machine needs no OpCancel to end a Linger, until it sends an OpRecall.
	Recalls bool
	// Plain is zero, or the length of a compressed payload once it is expanded.
	Plain   int
	Payload []byte
}

// Millis rounds a wait for Load.
func Millis(d time.Duration) uint8 { return uint8(min(max(d, 0).Milliseconds(), math.MaxUint8)) }

// Append encodes r.
func (r *Reply) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(dst, tagID, r.ID), tagStatus, r.Status)
	dst = wire.AppendUint(appendReport(wire.AppendUint(dst, tagLoad, r.Load), r.Report), tagRoster, r.Roster)
	dst = wire.AppendUint(wire.AppendFlag(dst, tagRecalls, r.Recalls), tagPlain, r.Plain)
	dst = wire.AppendUint(dst, tagDate, max(r.Date, 0)/1000)
	return appendPayload(wire.AppendUint(dst, tagRate, r.Rate), r.Payload)
}

// ParseReply decodes a reply. Its payload aliases body. One that is not supported still has its ID.
func ParseReply(body []byte) (r Reply, err error) {
	f := wire.NewFields(body)
	for f.Next() {
		small := uint8(min(f.Uint(), math.MaxUint8))
		switch f.Tag {
		case tagID:
			r.ID = f.Uint()
		case tagStatus:
			r.Status = Status(small)
		case tagRate:
			r.Rate = f.Uint()
		case tagDate:
			r.Date = int64(min(f.Uint(), math.MaxInt64/1000)) * 1000
		case tagRecalls:
			r.Recalls = f.Flag()
		case tagPlain:
			r.Plain = f.Bounded(math.MaxInt32)
		case tagLoad:
			r.Load = small
		case tagRoster:
			r.Roster = f.Uint()
		case tagPayload:
			r.Payload = payloadOf(&f)
		default:
			readReport(&f, &r.Report)
		}
	}
	return r, f.Err()
}
