package planner

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/suggest"
)

// Request is one search. Its fields, and those of a Result, are named in the messages of order.go.
type Request struct {
	Query    *query.Query `cbor:"-"`
	Archives query.Archives
	// HasToken says that the reader has given one of this node's tokens. It then sees all of this archive's records, and
	// those of others that are for members.
	HasToken bool
	// Page says which records are wanted. If it is ordered by relevance and has
	// no weights, the planner fixes them and returns them in the result.
	Page query.Page `cbor:"-"`
	// Aggregate asks for Result.Counts in place of records. The page must have Count.
	Aggregate bool
	// Since, if not nil, asks for changes. Such a request is never handed over.
	Since *Since `cbor:"-"`
	// Typed, if not nil, asks for Result.Suggestions from the archives that may match. The page must have Count. It is never handed over either.
	Typed []suggest.Typed `cbor:"-"`
	// Deadline is the time left for the search, at most ask.MaxDeadline. If it is over
	// DefaultDeadline, a member that is connected is waited for even if it has lately failed to answer.
	Deadline time.Duration
	// Waited is how long ago the request arrived at this node.
	Waited time.Duration
	// Asked, if not nil, counts the archives as they are asked, for a reply that cannot wait for the result.
	Asked *atomic.Int32 `cbor:"-"`
	// Favoured says that any overload is the doing of other clients, so that this search runs at any price.
	Favoured bool
	// MaxFanout limits how many members are asked. If it is negative, only admission limits them.
	MaxFanout int
	// MinCoverage is the share of eligible archives that must answer or be outranked, or the search is refused.
	MinCoverage float64
	// After lists writes that the search must see.
	After   []Token
	Explain bool
	// Undeleted, if not zero, leaves out all of an archive's hits unless it knows that none was deleted for so long before it is asked.
	// Only its leader can know that, so no other machine is asked.
	Undeleted time.Duration
	// ETags asks for each record's ETag as its Body. An owner of an earlier release sends the record. Neither is checked, so no client may get it.
	ETags bool
	// Linger makes owners hold back the deletes of the records that they send until Result.Release, for up to ask.Linger longer.
	Linger bool
	// Why names the archives for which Coverage.Verdicts should say what happened to them, and why.
	Why []string
	// Memory is charged for members' replies. A reply that does not fit is discarded, and its request fails.
	Memory *memory.Account `cbor:"-"`

	// early is how long after Deadline that of the node comes, in a search that it has handed over.
	early time.Duration
}

// Token names one acknowledged write. With no incarnation it names whatever the archive has written, so that the
// archive is always asked, whichever other tokens there are. Incarnation is a witness.EraName.
type Token struct {
	Archive          string
	Incarnation, Seq uint64
}

// String returns the token as clients see it: incarnation.sequence.archive.
func (t Token) String() string {
	return strconv.FormatUint(t.Incarnation, 10) + "." + strconv.FormatUint(t.Seq, 10) + "." + t.Archive
}

// ParseToken reads what Token.String wrote.
func ParseToken(text string) (Token, error) {
	if parts := strings.SplitN(text, ".", 3); len(parts) == 3 && parts[2] != "" {
		incarnation, err1 := strconv.ParseUint(parts[0], 10, 64)
		seq, err2 := strconv.ParseUint(parts[1], 10, 64)
		if err1 == nil && err2 == nil {
			return Token{Archive: parts[2], Incarnation: incarnation, Seq: seq}, nil
		}
	}
	return Token{}, fmt.Errorf("%.80q is not a token from a Tidewater-Write header", text)
}

// Reader returns the reader's audience at this node's own archive.
func (r *Request) Reader() property.Audience {
	if r.HasToken {
		return property.Own
	}
	return property.Public
}

// TellsOfRecords reports whether the result is made of records' words or values, and not of hits. Their owners then hold back all
// deletes: until Result.Release if the request has Linger, and otherwise until its deadline.
func (r *Request) TellsOfRecords() bool { return len(r.Typed) > 0 || len(r.Page.Groupings) > 0 }
