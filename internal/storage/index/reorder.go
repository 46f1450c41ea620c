package index

import (
	"iter"
	"math"
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/radix"
)

// A merge works out the order of its output from the docs that it keeps, so its inputs may be in any order.

// batchBytes is about how many bytes of rows a merge holds at a time.
const batchBytes = 16 << 20

// origin is a doc of one of a merge's inputs, and about the length of its row.
type origin struct {
	doc   uint32
	input uint16
	size  uint16 // in units of sizeUnit
}

const sizeUnit = 128

// placed is a doc's place, and the length of its row.
type placed struct {
	Place
	bytes uint64
}

// places yields the docs that are wanted, in ascending order.
func (s *reader) places(wanted func(doc uint32) bool) iter.Seq2[uint32, placed] {
	return func(yield func(uint32, placed) bool) {
		var rows leafRows
		for doc, leaf := uint32(0), uint32(exhausted); doc < s.layout.Docs; doc++ {
			if !wanted(doc) {
				continue
			}
			if doc>>leafBits != leaf {
				leaf = doc >> leafBits
				rows = s.rowsOf(leaf)
			}
			s.shape = rows.footprint(s.shape, doc)
			if !yield(doc, placed{PlaceOf(s.shape, rows.sort(doc)), rows.extent(doc).Len}) {
				return
			}
		}
	}
}

func (s *reader) placeOf(doc uint32) Place {
	rows := s.rowsOf(doc >> leafBits)
	s.shape = rows.footprint(s.shape, doc)
	return PlaceOf(s.shape, rows.sort(doc))
}

// arrangeInputs numbers the docs of a piece, of which there are so many, and returns where each comes from.
func arrangeInputs(inputs []*input, piece share, docs int, poll *poller) []origin {
	places, origins := make([]Place, 0, docs), make([]origin, 0, docs)
	for i, in := range inputs {
		for doc, p := range in.places(func(doc uint32) bool { return in.moved.within(piece, doc) != Dropped }) {
			if poll.step() {
				return nil
			}
			places, origins = append(places, p.Place), append(origins, origin{doc, uint16(i), uint16(min(p.bytes/sizeUnit+1, math.MaxUint16))})
		}
	}
	arranged, numbers := make([]origin, len(origins)), make([]uint32, len(origins))
	for doc, i := range Arrange(places) {
		arranged[doc], numbers[i] = origins[i], uint32(doc)
	}
	for i, from := range origins { // in the order of the inputs, since an atomic store waits for its cache miss
		inputs[from.input].moved.set(from.doc, piece.from+numbers[i])
	}
	return arranged
}

// rowCopier copies rows in their new order. It reads a batch of them at a time, in the order in which the inputs have them.
type rowCopier struct {
	rows        []row
	order       []int32
	bytes, body []byte
}

// copy adds the rows of some docs to b. It returns the rederiver's runs, which hold the terms of the inputs that have newTerms.
func (c *rowCopier) copy(b *builder, inputs []*input, docs []origin, poll *poller) (runs []*input) {
	anew := rederiver{builder: b}
	for ; len(docs) > 0 && b.out.err == nil && poll.err == nil; docs = docs[len(c.rows):] {
		c.readBatch(b, inputs, docs, poll)
		for i := 0; i < len(c.rows) && !poll.step(); i++ {
			if in := inputs[docs[i].input]; in.reparse || in.restricted.has(docs[i].doc) {
				r, err := in.record(docs[i].doc)
				if err != nil {
					poll.err = err
					break
				}
				anew.add(in, b.layout.Docs, &c.rows[i], r)
			}
			if ahead := i + 8; ahead < len(c.rows) {
				cpu.Prefetch(c.rows[ahead].id)
				cpu.Prefetch(c.rows[ahead].body[:min(len(c.rows[ahead].body), warmBytes)])
			}
			b.addRow(&c.rows[i])
		}
	}
	anew.closeRun()
	return anew.runs
}

// readBatch sets c.rows to those of the first docs, with their bodies coded for b.
func (c *rowCopier) readBatch(b *builder, inputs []*input, docs []origin, poll *poller) {
	c.order, c.bytes = c.order[:0], c.bytes[:0]
	size := 0
	for ; len(c.order) < len(docs) && size < batchBytes; c.order = append(c.order, int32(len(c.order))) {
		size += int(docs[len(c.order)].size) * sizeUnit
	}
	c.bytes = slices.Grow(c.bytes, size) // in one step, since the rows would keep each smaller array alive
	radix.Sort(c.order, func(i int32) uint64 { return uint64(docs[i].input)<<docBits | uint64(docs[i].doc) }, nil)
	c.rows = slices.Grow(c.rows[:0], len(c.order))[:len(c.order)]
	for _, i := range c.order {
		if poll.step() {
			return
		}
		in, doc := inputs[docs[i].input], docs[i].doc
		r := in.row(in.shape, doc)
		in.shape, r.id, r.shape, r.seq = r.shape, c.keep(r.id), c.keep(r.shape), in.sequenceOf(doc)
		if in.BookHash() != b.layout.BookInfo.Hash {
			c.body = in.appendBody(c.body[:0], doc)
			r.body = b.bodies.encode(c.body, &in.facts)
		}
		r.body = c.keep(r.body)
		c.rows[i] = r
	}
}

func (c *rowCopier) keep(b []byte) []byte {
	c.bytes = append(c.bytes, b...)
	return slices.Clip(c.bytes[len(c.bytes)-len(b):])
}
