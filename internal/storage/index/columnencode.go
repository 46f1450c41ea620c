package index

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/model/property"
)

// blockEncoder encodes the columns of one block, in order.
type blockEncoder struct {
	scratch               *scratch // nil to keep all on the heap
	slots, names, columns spool

	// The rest is of the open column.
	count                            int
	last                             []byte
	restarts, entries, docs, bitmaps spool
}

func (c *blockEncoder) restart() {
	for _, n := range [...]int{c.entries.len(), c.docs.len() / 2, c.bitmaps.len() / bitmapBytes} {
		c.restarts.tail = le.AppendUint32(c.restarts.tail, uint32(n))
	}
	c.last = c.last[:0]
	c.scratch.relieve(&c.restarts, &c.entries, &c.docs, &c.bitmaps)
}

// add takes the next value of the open column.
func (c *blockEncoder) add(value []byte, docs []uint16) {
	if c.count%restartEvery == 0 {
		c.restart()
	}
	shared, entries := commonLen(value, c.last), &c.entries.tail
	*entries = append(append(*entries, byte(shared), byte(len(value)-shared)), value[shared:]...)
	c.count, c.last = c.count+1, append(c.last[:0], value...)
	if 2*len(docs) < bitmapBytes {
		*entries = binary.AppendUvarint(*entries, uint64(len(docs)))
		for _, doc := range docs {
			c.docs.tail = le.AppendUint16(c.docs.tail, doc)
		}
		return
	}
	var bitmap [bitmapBytes]byte
	for _, doc := range docs {
		bitmap[doc/8] |= 1 << (doc % 8)
	}
	*entries, c.bitmaps.tail = append(*entries, 0), append(c.bitmaps.tail, bitmap[:]...)
}

// endColumn names the open column, and opens the next.
func (c *blockEncoder) endColumn(name []byte) {
	c.columns.tail = le.AppendUint32(c.columns.tail, uint32(c.restarts.len()/restartBytes))
	c.restart()
	c.columns.drain(c.scratch, &c.restarts, &c.entries, &c.docs, &c.bitmaps)
	c.count, c.names.tail = 0, append(c.names.tail, name...)
	c.slots.tail = le.AppendUint64(le.AppendUint32(c.slots.tail, uint32(c.names.len())), uint64(c.columns.len()))
	c.scratch.relieve(&c.slots, &c.names, &c.columns)
}

func (c *blockEncoder) finish() (block spool) {
	block.tail = le.AppendUint32(nil, uint32(c.slots.len()/nameSlotBytes))
	for _, part := range [...]*spool{&c.slots, &c.names, &c.columns} {
		part.close(nil)
		block.drain(nil, part)
	}
	return block
}

// runReader goes through the entries of a run, a group at a time.
type runReader struct {
	columnBlock
	at    int    // the index of its column
	named string // the name of that
	open  column
	group int // the next of that column

	entries []runEntry // that are left of the last group
	buffer  [restartEvery]runEntry
}

type runEntry struct {
	value    []byte
	from, to columnSpot
}

// more reports whether the open column has another entry, which is then the first of entries.
func (r *runReader) more() bool {
	if len(r.entries) == 0 && r.group < r.open.groups {
		r.entries = r.buffer[:0]
		r.open.each(r.group, func(v property.Value, from, to columnSpot) bool {
			r.entries = append(r.entries, runEntry{append(r.buffer[len(r.entries)].value[:0], v...), from, to})
			return len(r.entries) < restartEvery
		})
		r.group++
	}
	return len(r.entries) > 0
}

// mergeRuns returns the block that has the values of some runs, of which any may be empty.
func (s *scratch) mergeRuns(runs [][]byte) spool {
	if runs = slices.DeleteFunc(runs, func(run []byte) bool { return len(run) == 0 }); len(runs) == 0 {
		return spool{}
	} else if len(runs) == 1 {
		return spool{tail: runs[0]}
	}
	var readers, holders []*runReader
	for _, run := range runs {
		r := &runReader{columnBlock: readColumnBlock(heapStretch(run))}
		readers, r.named = append(readers, r), r.name(0)
	}
	c := blockEncoder{scratch: s}
	for len(readers) > 0 {
		name := readers[0].named
		for _, r := range readers {
			name = min(name, r.named)
		}
		holders = holders[:0]
		for _, r := range readers {
			if r.named == name {
				holders, r.open, r.group = append(holders, r), r.column(r.at), 0
				if r.at++; r.at < r.count {
					r.named = r.name(r.at)
				}
			}
		}
		c.mergeColumns(holders)
		c.endColumn([]byte(name))
		readers = slices.DeleteFunc(readers, func(r *runReader) bool { return r.at == r.count })
	}
	return c.finish()
}

// mergeColumns adds the entries of the readers' open columns.
func (c *blockEncoder) mergeColumns(readers []*runReader) {
	var docs []uint16
	for {
		if readers = slices.DeleteFunc(readers, func(r *runReader) bool { return !r.more() }); len(readers) == 0 {
			return
		}
		least := readers[0].entries[0].value
		for _, r := range readers {
			if string(r.entries[0].value) < string(least) {
				least = r.entries[0].value
			}
		}
		docs = docs[:0]
		for _, r := range readers {
			if e := r.entries[0]; string(e.value) == string(least) {
				docs, r.entries = r.open.appendDocs(docs, e.from, e.to), r.entries[1:]
			}
		}
		c.add(least, docs)
	}
}
