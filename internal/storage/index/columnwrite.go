package index

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

var columnsSection = Section{
	Name: columnsName, Version: columnsVersion,
	Start: func(docs int) SectionWriter {
		blocks := columnBlocks(uint32(docs))
		return &columnsWriter{runs: make([][][]byte, blocks), open: make([]*blockBuilder, blocks)}
	},
}

// mostGathered is about the most bytes that a columnsWriter's open blocks take together.
var mostGathered = 32 << 20

// columnsWriter builds a columns section. A block may have millions of distinct values, so it gathers only so many at a time,
// and encodes those as runs. A run has the form of a block.
type columnsWriter struct {
	scratch  scratch
	reader   property.Reader
	last     uint32 // the block of the last record that had any value
	inputs   []inputBlock
	open     []*blockBuilder // by block: the values that are in no run yet
	gathered int             // the sum of their sizes
	runs     [][][]byte      // by block
}

// inputBlock is a block of a merge's input.
type inputBlock struct {
	section *io.SectionReader
	extent
	moved []uint32 // from the block's first doc on
	first uint32   // the least of its new docs
}

func (w *columnsWriter) Add(doc uint32, r *record.Record) { w.addAndCount(doc, r, nil) }

// addAndCount is Add, and also gives the values to a census, unless that is nil.
func (w *columnsWriter) addAndCount(doc uint32, r *record.Record, census *property.Counter) {
	if !r.HasExtras && !r.Undated || w.scratch.err != nil {
		return
	}
	if w.last != doc>>columnBits || w.gathered > mostGathered {
		w.closeRuns()
	}
	w.last = doc >> columnBits
	b := w.opened(w.last)
	w.gathered -= b.size()
	b.addRecord(&w.reader, uint16(doc%(1<<columnBits)), r, census)
	w.gathered += b.size()
}

func (w *columnsWriter) opened(block uint32) *blockBuilder {
	if w.open[block] == nil {
		w.open[block] = new(blockBuilder)
	}
	return w.open[block]
}

// take returns as a run what is open of a block, or nil.
func (w *columnsWriter) take(block int) []byte {
	b := w.open[block]
	if b == nil {
		return nil
	}
	w.open[block], w.gathered = nil, w.gathered-b.size()
	return b.encode()
}

// closeRuns makes a run of each open block. They are kept in one piece, which may be a file.
func (w *columnsWriter) closeRuns() {
	runs := make([][]byte, len(w.open))
	for block := range w.open {
		runs[block] = w.take(block)
	}
	kept := w.scratch.keep(slices.Concat(runs...))
	for block, run := range runs {
		if len(run) > 0 {
			w.runs[block], kept = append(w.runs[block], kept[:len(run)]), kept[len(run):]
		}
	}
}

func (w *columnsWriter) Merge(section *io.SectionReader, moved []uint32) error {
	if section.Size() == 0 {
		return nil
	}
	ends := make([]byte, 8*columnBlocks(uint32(len(moved))))
	if _, err := section.ReadAt(ends, section.Size()-int64(len(ends))); err != nil {
		return err
	}
	for block := range uint32(len(ends) / 8) {
		docs := moved[block<<columnBits : min(int(block+1)<<columnBits, len(moved))]
		in := stretch{extent: extent{0, uint64(section.Size())}}.part(blockExtent(ends, block))
		if first := slices.Min(docs); first != Dropped && in.Len > 0 {
			w.inputs = append(w.inputs, inputBlock{section, in.extent, docs, first})
		}
	}
	return nil
}

// Finish reads each block of the inputs once, just before the first new block that needs it.
func (w *columnsWriter) Finish(out io.Writer) error {
	slices.SortFunc(w.inputs, func(a, b inputBlock) int { return cmp.Compare(a.first, b.first) })
	var ends []byte
	var size uint64
	for block := range w.runs {
		for ; len(w.inputs) > 0 && int(w.inputs[0].first>>columnBits) == block; w.inputs = w.inputs[1:] {
			if err := cmp.Or(w.spreadInput(w.inputs[0]), w.scratch.err); err != nil {
				return err
			}
		}
		encoded := w.scratch.mergeRuns(append(w.runs[block], w.take(block)))
		if err := encoded.writeTo(out); err != nil {
			return err
		}
		w.runs[block], size = nil, size+uint64(encoded.len())
		ends = le.AppendUint64(ends, size)
	}
	if size == 0 {
		return nil
	}
	_, err := out.Write(ends)
	return cmp.Or(err, w.scratch.check())
}

// spreadInput reads a large block where it lies.
func (w *columnsWriter) spreadInput(in inputBlock) error {
	outer, at, _ := in.section.Outer()
	if body, ok := outer.(checkedBody); ok && in.Len > uint64(spoolBytes) {
		pages := &body.segment.scanner().pages
		pages.strict = true
		w.spread(stretch{pages: pages, window: &pages.brief, extent: extent{uint64(at) + in.At, in.Len}}, in.moved)
		return nil
	}
	buf := make([]byte, in.Len)
	_, err := in.section.ReadAt(buf, int64(in.At))
	if err == nil {
		w.spread(heapStretch(buf), in.moved)
	}
	return err
}

// spread adds the values of an encoded block to the open blocks that its docs have moved to.
func (w *columnsWriter) spread(encoded stretch, moved []uint32) {
	in := readColumnBlock(encoded)
	var docs []uint16
	var name []byte
	for i := 0; i < in.count && w.scratch.err == nil; i++ {
		name = append(name[:0], in.name(i)...)
		c := in.column(i)
		c.each(0, func(v property.Value, from, to columnSpot) bool {
			var b *blockBuilder
			var block, term uint32
			docs = c.appendDocs(docs[:0], from, to)
			for _, old := range docs {
				doc := moved[old]
				if doc == Dropped {
					continue
				}
				if b == nil || block != doc>>columnBits {
					block, b = doc>>columnBits, w.opened(doc>>columnBits)
					w.gathered -= b.size()
					term = b.intern(wire.Lent(name), v)
					w.gathered += b.size()
				}
				b.uses, w.gathered = append(b.uses, valueUse{term, uint16(doc % (1 << columnBits))}), w.gathered+useBytes
			}
			if w.gathered > mostGathered {
				w.closeRuns()
			}
			return w.scratch.err == nil
		})
	}
}

// appendDocs appends the docs of one entry.
func (c *column) appendDocs(dst []uint16, from, to columnSpot) []uint16 {
	for docs := c.docs.read(2*from.doc, 2*to.doc); len(docs) >= 2; docs = docs[2:] {
		dst = append(dst, le.Uint16(docs))
	}
	bitmap := c.bitmaps.read(from.bitmap*bitmapBytes, to.bitmap*bitmapBytes)
	for leaf := range uint32(len(bitmap) / 8) {
		for m := le.Uint64(bitmap[8*leaf:]); m != 0; m &= m - 1 {
			dst = append(dst, uint16(firstDoc(leaf, m)))
		}
	}
	return dst
}

// blockBuilder gathers the values of one block, in any order.
type blockBuilder struct {
	names  lexicon
	terms  lexicon // the number of a name as u32, and then a value
	uses   []valueUse
	recent uint32 // the number of the last name
	term   []byte
}

type valueUse struct {
	term uint32
	doc  uint16
}

// What a use takes while its block is encoded, and a name or a value beside its text.
const useBytes, distinctBytes = 12, 80

func (b *blockBuilder) size() int {
	return useBytes*len(b.uses) + distinctBytes*(b.names.len()+b.terms.len()) + 2*(len(b.names.arena)+len(b.terms.arena))
}

func (b *blockBuilder) intern(name string, v property.Value) uint32 {
	switch next := b.recent + 1; {
	case b.names.len() > 0 && string(b.names.text(b.recent)) == name:
	case int(next) < b.names.len() && string(b.names.text(next)) == name: // records tend to have their properties in one order
		b.recent = next
	default:
		b.recent = b.names.intern(NewKey(name))
	}
	b.term = append(le.AppendUint32(b.term[:0], b.recent), v[:min(len(v), cutValue)]...)
	return b.terms.intern(keyOf(b.term))
}

func (b *blockBuilder) addRecord(reader *property.Reader, doc uint16, r *record.Record, census *property.Counter) {
	add := func(name string, v property.Value) { b.uses = append(b.uses, valueUse{b.intern(name, v), doc}) }
	if r.Undated {
		add("", undatedDocs)
	}
	values := 0
	reader.Extras(r, func(name string, v property.Value, t property.Type) {
		if census != nil {
			census.Add(name, v, t)
		}
		if values++; values <= mostValues {
			add(name, v)
		}
	})
	if values > mostValues {
		add("", overflowDocs)
	}
}

// rankedTerm is a term with the start of its value, for sorting.
type rankedTerm struct {
	key  uint64
	term uint32
}

// encode returns the block.
func (b *blockBuilder) encode() []byte {
	if len(b.uses) == 0 {
		return nil
	}
	// A counting sort puts each term's docs together.
	starts, docs := make([]uint32, b.terms.len()+1), make([]uint16, len(b.uses))
	for _, u := range b.uses {
		starts[u.term]++
	}
	for t := 1; t < len(starts); t++ {
		starts[t] += starts[t-1]
	}
	for _, u := range slices.Backward(b.uses) {
		starts[u.term]--
		docs[starts[u.term]] = u.doc
	}
	byName, order := make([][]rankedTerm, b.names.len()), make([]uint32, b.names.len())
	for t := range uint32(b.terms.len()) {
		text := b.terms.text(t)
		name := le.Uint32(text)
		byName[name], order[name] = append(byName[name], rankedTerm{sortKey(wire.Lent(text[4:])), t}), name
	}
	slices.SortFunc(order, func(x, y uint32) int { return bytes.Compare(b.names.text(x), b.names.text(y)) })

	var c blockEncoder
	for _, name := range order {
		slices.SortFunc(byName[name], func(x, y rankedTerm) int {
			if x.key != y.key {
				return cmp.Compare(x.key, y.key)
			}
			return bytes.Compare(b.terms.text(x.term), b.terms.text(y.term))
		})
		for _, t := range byName[name] {
			c.add(b.terms.text(t.term)[4:], docs[starts[t.term]:starts[t.term+1]])
		}
		c.endColumn(b.names.text(name))
	}
	block := c.finish()
	return slices.Concat(append(block.full, block.tail)...)
}
