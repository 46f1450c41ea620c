package shelf

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/shelf/layout"
	terms "tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// Making asks a shelf for one layer of a tier, or without a Plan for that. The shelf gathers one slice of the entries
// of the tier's segments, which for a plan is the first.
//
//	| for each holder: how many of the names are its | 1 + which is the shelf itself, or 0 | slice | whether there is a plan (1) | that or the options |
type Making struct {
	Holders []Holder
	Own     int // an index in Holders, or -1
	Slice   int
	Plan    *tier.Plan
	Options tier.Options
}

// Holder is a shelf, with the segments whose entries it is to give.
type Holder struct {
	layout.Shelf
	Names []layout.Name
}

func (m *Making) request() *Request {
	r := &Request{Op: OpMake}
	for _, h := range m.Holders {
		r.Sources, r.Names, r.Data = append(r.Sources, h.Shelf), append(r.Names, h.Names...), binary.AppendUvarint(r.Data, uint64(len(h.Names)))
	}
	r.Data = wire.AppendBool(binary.AppendUvarint(binary.AppendUvarint(r.Data, uint64(1+m.Own)), uint64(m.Slice)), m.Plan != nil)
	if m.Plan != nil {
		r.Data = tier.AppendPlan(r.Data, m.Plan)
	} else {
		r.Data = tier.AppendOptions(r.Data, m.Options)
	}
	return r
}

// ReadMaking reads an OpMake.
func ReadMaking(req *Request) (m Making, _ error) {
	r, names := wire.NewReader(req.Data), req.Names
	for _, source := range req.Sources {
		n := r.Int(len(names))
		m.Holders, names = append(m.Holders, Holder{source, names[:n]}), names[n:]
	}
	if m.Own, m.Slice = r.Int(len(m.Holders))-1, r.Int(terms.Slices-1); r.Bool() {
		m.Plan = tier.ReadPlan(&r)
	} else {
		m.Options = tier.ReadOptions(&r)
	}
	if len(names) > 0 {
		r.Fail()
	}
	return m, r.Done()
}

// AppendMade appends the reply to an OpMake.
//
//	| 0 | the plan, or the layer as it is sent |    or    | 1 + which holder has failed, uvarint | the cause, as text |
func AppendMade(dst, made []byte) []byte { return append(append(dst, 0), made...) }

// AppendUnmade is AppendMade if a holder has not given its entries.
func AppendUnmade(dst []byte, holder int, cause error) []byte {
	return append(binary.AppendUvarint(dst, uint64(1+holder)), cause.Error()...)
}

// readMade reads that reply. With an error it returns the holder that is to blame, or -1.
func readMade(reply []byte, holders int) (made []byte, holder int, _ error) {
	payload, err := payloadOf(reply)
	r := wire.NewReader(payload)
	holder, made = r.Int(holders)-1, r.Take(r.Len())
	if holder >= 0 {
		err = errors.New(string(made))
	}
	return made, holder, cmp.Or(err, r.Err())
}

// AppendSlice appends the reply to an OpSlice: one run with that slice of the first few segments, at least one.
//
//	| how many, less one, uvarint | run |
func AppendSlice(dst []byte, segments int, run terms.Run) []byte {
	return append(binary.AppendUvarint(dst, uint64(segments-1)), run...)
}

// Slice asks a holder for one slice of the entries of some of its segments, and returns how many of the first the run has.
func (h *Holder) Slice(host Host, names []layout.Name, slice int, ids bool, stop func() bool) (_ terms.Run, segments int, _ error) {
	const within = 30 * time.Minute // it may first have to derive them
	payload, err := Do(host, &h.Shelf, &Request{Op: OpSlice, Within: within, Names: names, At: uint64(slice), Data: wire.AppendBool(nil, ids)}, stop)
	if err != nil {
		return nil, 0, err
	}
	r := wire.NewReader(payload)
	segments = 1 + r.Int(len(names)-1)
	run, err := terms.CheckRun(r.Take(r.Len()))
	if err == nil {
		_, err = run.Slice(slice)
	}
	return run, segments, blame(&h.Shelf, err)
}
