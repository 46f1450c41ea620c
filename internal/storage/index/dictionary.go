package index

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
)

// The section "postings" has the terms in ascending order, in blocks of 32, and a list for each (postings.go). It keeps
// together what is worth keeping in memory. A search with no match needs only blocks of terms and the docs of its rarer
// words, which are a third of the section.
//
//	section:  | batch ... | index | keys | table |
//	batch:    | far parts | near lists | blocks |     of some whole blocks of terms, each of the three in their order
//	far part: | positions, if the list has blocks | the list, unless it is near |
//	block:    | offset of its far parts | entry ... |   uvarints
//	entry:    | bytes shared with the term before | length, rest of term | docs | length of list | of its positions, if it has blocks |
//	index:    for each block, | offset u64 | length u32 | how far before it its near lists start u32 |
//	keys:     for each block, the first 8 bytes of its first term, as a u64 that sorts alike
//	table:    leads from a whole term to its block; the keys serve prefixes
//
// The section "terms" of earlier releases has one block in each batch, and no list in it is near. So its
// index says nothing of near lists. An entry has one length, that of the whole far part.
const (
	blockTerms    = 32
	maxTermBlocks = valueMask + 1
	// nearDocs is the most docs of a list that is near.
	nearDocs = 1 << 14
	// An entry of the index takes blockIndexBytes, or oldIndexBytes in the section "terms".
	blockIndexBytes, oldIndexBytes = 16, 12
)

// termBatchBytes is the size of near lists and blocks from which a batch ends. Tests lower it.
var termBatchBytes = 1 << 20

// dictionary writes the section. The terms must come in ascending order.
type dictionary struct {
	out      *pageWriter
	outline  *outlineWriter // if not nil, it is given each tag of a doc that is not restricted
	sketcher *sketcher      // if not nil, it is given each term

	lists       listEncoder
	list        []byte // a buffer
	keys, index []byte
	hashes      []uint32 // of each term
	last        []byte   // the term before, in the open block

	// Of the open batch.
	near, blocks []byte
	starts       []blockStart
}

// blockStart is where a block, and its near lists, start among those of their batch.
type blockStart struct{ block, near int }

// addTerm files postings, if there are any, under the next term.
func (d *dictionary) addTerm(term []byte, p *termPostings) {
	if len(p.docs) > 0 {
		if d.add(term, p); d.sketcher != nil {
			d.sketcher.addDocs(p.docs)
			d.sketcher.endTerm(term)
		}
	}
	if d.outline != nil && isTag(term) && slices.ContainsFunc(p.docs, func(doc uint32) bool { return !d.outline.restricted.has(doc) }) {
		d.outline.open.AddTerm(string(term))
	}
}

func (d *dictionary) add(term []byte, p *termPostings) {
	if len(d.hashes)%blockTerms == 0 {
		d.startBlock(term)
	}
	shared := commonLen(term, d.last)
	d.blocks = appendUvarint(wire.AppendBytes(appendUvarint(d.blocks, shared), term[shared:]), len(p.docs))
	d.last, d.hashes = append(d.last[:shared], term[shared:]...), append(d.hashes, keyOf(term).hash)
	d.addList(p)
}

func (d *dictionary) startBlock(first []byte) {
	if len(d.near)+len(d.blocks) >= termBatchBytes {
		d.closeBatch()
	}
	d.keys, d.starts = le.AppendUint64(d.keys, sortKey(first)), append(d.starts, blockStart{len(d.blocks), len(d.near)})
	d.blocks, d.last = binary.AppendUvarint(d.blocks, d.out.offset()), d.last[:0]
}

// addList writes a list, and ends its entry.
func (d *dictionary) addList(p *termPostings) {
	d.list = d.lists.append(d.list[:0], p)
	d.blocks = appendUvarint(d.blocks, len(d.list))
	size := uint64(len(d.list))
	if len(p.docs) > shortList {
		d.blocks, size = appendUvarint(d.blocks, len(d.lists.positions)), size+d.out.write(d.lists.positions).Len
	}
	if d.out.narrow(size, "the postings of one term"); len(p.docs) <= nearDocs {
		d.near = append(d.near, d.list...)
	} else {
		d.out.write(d.list)
	}
}

func (d *dictionary) closeBatch() {
	near, blocks := d.out.write(d.near), d.out.write(d.blocks)
	d.out.narrow(near.Len+blocks.Len, "a batch of terms")
	starts := append(d.starts, blockStart{block: len(d.blocks)})
	for i, start := range d.starts {
		d.index = le.AppendUint32(le.AppendUint64(d.index, blocks.At+uint64(start.block)), uint32(starts[i+1].block-start.block))
		d.index = le.AppendUint32(d.index, uint32(len(d.near)-start.near+start.block))
	}
	d.near, d.blocks, d.starts = d.near[:0], d.blocks[:0], starts[:0]
}

func (d *dictionary) finish(l *termsHead) {
	if d.closeBatch(); len(d.hashes) > maxTermBlocks*blockTerms {
		d.out.fail(fmt.Errorf("%w: %d distinct terms", ErrTooLarge, len(d.hashes)))
		return
	}
	t := newTable(len(d.hashes))
	for i, hash := range d.hashes {
		t.add(hash, uint32(i/blockTerms), nil)
	}
	l.TermIndex = d.out.write(d.index)
	d.out.align()
	l.TermKeys = d.out.write(d.keys)
	l.TermTable = d.out.write(t)
}
