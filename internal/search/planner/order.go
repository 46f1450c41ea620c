package planner

import (
	"errors"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
)

// order is the payload of an ask.OpPlan, in CBOR. One with no payload is a roll call.
type order struct {
	Request     Request
	Query, Page []byte
	// Roster is the version that the mirror must have, and Early how long before the node's deadline it must reply.
	Roster uint64
	Early  time.Duration
}

// report is the payload of the reply.
type report struct {
	Result  Result
	Covered []string
}

// A field of a later release may change what is asked or answered, so it is an error, and the node then plans by itself.
// The options are constant and valid, so neither mode can fail.
var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoding, _ = cbor.DecOptions{ExtraReturnErrors: cbor.ExtraDecErrorUnknownField}.DecMode()
)

func encode[T order | report](v T) []byte {
	payload, _ := encoding.Marshal(v) // plain data always encodes
	return payload
}

func parseOrder(payload []byte) (o order, err error) {
	if err := decoding.Unmarshal(payload, &o); err != nil {
		return o, err
	}
	var pageErr error
	o.Request.Page, pageErr = query.ParsePage(o.Page)
	o.Request.Query, err = new(query.Decoder).Decode(o.Query)
	return o, errors.Join(err, pageErr)
}

func encodeResult(r *Result) []byte {
	out := report{Result: *r, Covered: make([]string, len(r.covered))}
	for i, c := range r.covered {
		out.Covered[i] = c.Archive
	}
	return encode(out)
}

func parseResult(payload []byte, minCoverage float64) (*Result, error) {
	var out report
	if err := decoding.Unmarshal(payload, &out); err != nil {
		return nil, err
	}
	r := &out.Result
	r.covered, r.takesNothing = make([]coverage.Missing, len(out.Covered)), minCoverage == 0
	for i, archive := range out.Covered {
		r.covered[i] = coverage.Missing{Archive: archive, Reason: coverage.TimedOut}
	}
	return r, nil
}
