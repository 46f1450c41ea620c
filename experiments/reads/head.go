package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

var shelves = flag.Int("shelves", 0, "with -workers 1: deal the segments to so many shelves in turn")

var head *shelved

// shelved is a head with no records of its own. It is also its host, which answers all open calls whenever it waits.
type shelved struct {
	counts
	client   *shelf.Client
	table    *layout.Table
	segments []*index.Segment // by their names
	open     []func()
	now      time.Duration
}

type counts struct{ calls, rounds, listed, bytes int }

func newHead(segments []*index.Segment) *shelved {
	h := &shelved{segments: segments, table: &layout.Table{Placement: new(layout.Placement), Deleted: make([]layout.Deletions, len(segments))}}
	for i := range *shelves {
		h.table.Shelves = append(h.table.Shelves, layout.Shelf{Key: layout.Key{byte(i), 1}})
	}
	for i, sketch := range sketchesOf(segments) {
		file := &layout.File{Bounds: *must(segments[i].Bounds())}
		binary.BigEndian.PutUint64(file.Digest[:], uint64(i))
		file.Sketch.Store(sketch)
		h.table.Segments = append(h.table.Segments, layout.Segment{File: file, Copies: []int{i % *shelves}})
	}
	h.client = shelf.NewClient(h)
	return h
}

func (h *shelved) search(r *index.Result, q *query.Query, p query.Page, f index.Fetch) error {
	return h.client.Search(r, h.table, q, p, f, shelf.Patience{}, nil, func(p query.Page) error { return r.Search(nil, "a", q, p, f, nil) })
}

func (h *shelved) print(asks float64) {
	fmt.Printf("an ask: %.2f calls in %.2f rounds, %.1f hits listed, %.0f bytes\n",
		float64(h.calls)/asks, float64(h.rounds)/asks, float64(h.listed)/asks, float64(h.bytes)/asks)
}

func (h *shelved) Go(f func())             { f() }
func (h *shelved) NewSignal() shelf.Signal { return h }
func (h *shelved) Now() time.Duration      { return h.now }
func (h *shelved) Notify()                 {}

func (h *shelved) Wait(time.Duration) bool {
	open := h.open
	h.open, h.now, h.rounds = nil, h.now+time.Millisecond, h.rounds+min(len(open), 1)
	for _, answer := range open {
		answer()
	}
	return true
}

func (h *shelved) Call(_ *layout.Shelf, _ shelf.Lane, request []byte, done func([]byte, error)) func() {
	req := must(shelf.ParseRequest(append([]byte(nil), request...)))
	h.open = append(h.open, func() {
		reply := h.answer(&req)
		h.calls, h.bytes = h.calls+1, h.bytes+len(reply)
		done(reply, nil)
	})
	return func() {}
}

func (h *shelved) answer(req *shelf.Request) []byte {
	var parts []index.Part
	for in := wire.NewReader(req.Parts); in.Len() > 0; {
		var p shelf.Part
		p.Read(&in)
		parts = append(parts, index.Part{Source: h.segments[p.Name]})
	}
	reply := []byte{byte(shelf.OK)}
	if req.Op == shelf.OpBodies {
		for in := wire.NewReader(req.Data); in.Len() > 0; {
			part, doc := shelf.ReadPlace(&in, len(parts))
			reply = wire.AppendBytes(reply, must(parts[part].Source.AppendBody(nil, doc)))
		}
		return reply
	}
	var r index.Result
	page := must(query.ParsePage(req.Page))
	page.Limit = int(req.At)
	must(0, r.Search(parts, "a", must(new(query.Decoder).Decode(req.Data)), page, req.Fetch, nil))
	h.listed += len(r.Hits)
	return shelf.AppendResult(reply, &r)
}
