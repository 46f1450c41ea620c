package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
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
		return &columnsWriter{added: make([][]byte, blocks), open: make([]*blockBuilder, blocks)}
	},
}

// columnsWriter builds a columns section.
type columnsWriter struct {
	reader property.Reader
	adding *blockBuilder // of the block of the last record that had any value
	last   uint32        // that block
	added  [][]byte      // by block: the encoded values of the records given to Add
	inputs []inputBlock
	open   []*blockBuilder // by block: the values taken from the merge's inputs so far
}

// inputBlock is a block of a merge's input.
type inputBlock struct {
	section *io.SectionReader
	extent
	moved []uint32 // from the block's first doc on
	first uint32   // the least of its new docs
}

func (w *columnsWriter) Add(doc uint32, r *record.Record) {
	if !r.HasExtras && !r.Undated {
		return
	}
	if w.adding == nil || w.last != doc>>columnBits {
		w.closeAdded()
		w.adding, w.last = new(blockBuilder), doc>>columnBits
	}
	w.adding.addRecord(&w.reader, uint16(doc%(1<<columnBits)), r)
}

func (w *columnsWriter) closeAdded() {
	if w.adding != nil {
		w.added[w.last], w.adding = w.adding.encode(), nil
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
	w.closeAdded()
	slices.SortFunc(w.inputs, func(a, b inputBlock) int { return cmp.Compare(a.first, b.first) })
	var ends, buf []byte
	var size uint64
	for block, encoded := range w.added {
		for ; len(w.inputs) > 0 && int(w.inputs[0].first>>columnBits) == block; w.inputs = w.inputs[1:] {
			in := w.inputs[0]
			buf = slices.Grow(buf[:0], int(in.Len))[:in.Len]
			if _, err := in.section.ReadAt(buf, int64(in.At)); err != nil {
				return err
			}
			w.spread(buf, func(doc uint32) uint32 { return in.moved[doc] })
		}
		if w.open[block] != nil {
			w.spread(encoded, func(doc uint32) uint32 { return uint32(block)<<columnBits | doc })
			encoded = w.open[block].encode()
		}
		if _, err := out.Write(encoded); err != nil {
			return err
		}
		w.added[block], w.open[block], size = nil, nil, size+uint64(len(encoded))
		ends = le.AppendUint64(ends, size)
	}
	if size == 0 {
		return nil
	}
	_, err := out.Write(ends)
	return err
}

// spread adds the values of an encoded block to the open blocks that its docs have moved to.
func (w *columnsWriter) spread(encoded []byte, move func(doc uint32) uint32) {
	in := readColumnBlock(heapStretch(encoded))
	var docs []uint16
	for i := range in.count {
		name, c := in.name(i), in.column(i)
		c.each(0, func(v property.Value, from, to columnSpot) bool {
			var b *blockBuilder
			var block, term uint32
			docs = c.appendDocs(docs[:0], from, to)
			for _, old := range docs {
				doc := move(uint32(old))
				if doc == Dropped {
					continue
				}
				if b == nil || block != doc>>columnBits {
					if block = doc >> columnBits; w.open[block] == nil {
						w.open[block] = new(blockBuilder)
					}
					b = w.open[block]
					term = b.intern(name, v)
				}
				b.uses = append(b.uses, valueUse{term, uint16(doc % (1 << columnBits))})
			}
			return true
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

func (b *blockBuilder) intern(name string, v property.Value) uint32 {
	if b.names.len() == 0 || string(b.names.text(b.recent)) != name {
		b.recent = b.names.intern(NewKey(name))
	}
	b.term = append(le.AppendUint32(b.term[:0], b.recent), v[:min(len(v), cutValue)]...)
	return b.terms.intern(keyOf(b.term))
}

func (b *blockBuilder) addRecord(reader *property.Reader, doc uint16, r *record.Record) {
	add := func(name string, v property.Value) { b.uses = append(b.uses, valueUse{b.intern(name, v), doc}) }
	if r.Undated {
		add("", undatedDocs)
	}
	values := 0
	reader.Extras(r, func(name string, v property.Value, _ property.Type) {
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

	slots := le.AppendUint32(nil, uint32(len(order)))
	var names, columns []byte
	var c columnEncoder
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
		names, columns = append(names, b.names.text(name)...), c.finish(columns)
		slots = le.AppendUint64(le.AppendUint32(slots, uint32(len(names))), uint64(len(columns)))
	}
	return slices.Concat(slots, names, columns)
}

// columnEncoder encodes one column after another.
type columnEncoder struct {
	count                            int
	last                             []byte
	restarts, entries, docs, bitmaps []byte
}

func (c *columnEncoder) restart() {
	for _, n := range [...]int{len(c.entries), len(c.docs) / 2, len(c.bitmaps) / bitmapBytes} {
		c.restarts = le.AppendUint32(c.restarts, uint32(n))
	}
	c.last = nil
}

// add takes the next value, which must not change until the next call.
func (c *columnEncoder) add(value []byte, docs []uint16) {
	if c.count%restartEvery == 0 {
		c.restart()
	}
	shared := 0
	for shared < min(len(value), len(c.last)) && value[shared] == c.last[shared] {
		shared++
	}
	c.entries = append(append(c.entries, byte(shared), byte(len(value)-shared)), value[shared:]...)
	c.count, c.last = c.count+1, value
	if 2*len(docs) < bitmapBytes {
		c.entries = binary.AppendUvarint(c.entries, uint64(len(docs)))
		for _, doc := range docs {
			c.docs = le.AppendUint16(c.docs, doc)
		}
		return
	}
	var bitmap [bitmapBytes]byte
	for _, doc := range docs {
		bitmap[doc/8] |= 1 << (doc % 8)
	}
	c.entries, c.bitmaps = append(c.entries, 0), append(c.bitmaps, bitmap[:]...)
}

// finish appends the column, and starts the next.
func (c *columnEncoder) finish(dst []byte) []byte {
	dst = le.AppendUint32(dst, uint32(len(c.restarts)/restartBytes))
	c.restart()
	dst = append(append(append(append(dst, c.restarts...), c.entries...), c.docs...), c.bitmaps...)
	*c = columnEncoder{restarts: c.restarts[:0], entries: c.entries[:0], docs: c.docs[:0], bitmaps: c.bitmaps[:0]}
	return dst
}
