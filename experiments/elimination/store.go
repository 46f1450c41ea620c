package main

import (
	"tidewater/internal/geo"
	"tidewater/internal/manifest"
	"tidewater/internal/record"
)

// store only ever adds: a delete or a replacement is counted, and the old record stays.
type store struct {
	records []*record.Record
	batches []int // where each batch starts
	removed uint64
}

func (s store) Seq() uint64     { return uint64(len(s.batches)) }
func (s store) Records() int64  { return int64(len(s.records)) }
func (s store) Removed() uint64 { return s.removed }
func (s store) Release()        {}

func (s store) after(seq uint64) []*record.Record {
	if seq == s.Seq() {
		return nil
	}
	return s.records[s.batches[seq]:]
}

func (s store) Terms(since uint64, yield func([]byte)) error {
	seen := map[string]bool{}
	visit := func(term string) bool {
		if !seen[term] {
			seen[term] = true
			yield([]byte(term))
		}
		return true
	}
	for _, r := range s.after(since) {
		r.Words()(visit)
		for _, tag := range r.Tags {
			visit(tag)
		}
	}
	return nil
}

func (s store) IDs(since uint64, yield func([]byte)) error {
	for _, r := range s.after(since) {
		yield([]byte(r.ID))
	}
	return nil
}

func (s store) Footprints(since uint64, yield func(geo.Shape, record.Span)) error {
	for _, r := range s.after(since) {
		yield(r.Shape, r.Span)
	}
	return nil
}

func (s store) Dated(term, id func([]byte, uint64)) error { return datedFirst(s, term, id) }

// datedFirst dates everything to the first write, which is always safe.
func datedFirst(s manifest.Snapshot, term, id func([]byte, uint64)) error {
	if id != nil {
		_ = s.IDs(0, func(text []byte) { id(text, 1) })
	}
	return s.Terms(0, func(text []byte) { term(text, 1) })
}
