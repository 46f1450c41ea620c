package record

import (
	"bytes"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
)

// Batch parses records into memory of its own, which it uses again after each Reset. So a long run of records makes no
// garbage. The zero Batch is ready.
type Batch struct {
	parser  parser
	records []Record
	tags    []string
	bytes   []byte
}

// Parse is like the function of that name, but the record and all its parts are valid only until Reset.
func (b *Batch) Parse(data []byte) (*Record, error) {
	b.parser.batch, b.parser.wordless = b, false
	return b.parser.parseNew(data, true)
}

// Check is Parse for a record that is only to be judged. It refuses the same, but leaves out Text and Tags.
// The record is valid until the next call, which resets the batch.
func (b *Batch) Check(data []byte) (*Record, error) {
	b.Reset()
	b.parser.batch, b.parser.wordless = b, true
	return b.parser.parseNew(data, true)
}

// Reset ends the life of all the batch's records.
func (b *Batch) Reset() { b.records, b.tags, b.bytes = b.records[:0], b.tags[:0], b.bytes[:0] }

// keepIn returns a copy of some elements, which lies in a block. A full block is left to those who use it.
func keepIn[T any](block *[]T, elements ...T) []T {
	if len(*block)+len(elements) > cap(*block) {
		*block = make([]T, 0, 2*cap(*block)+len(elements))
	}
	*block = append(*block, elements...)
	return slices.Clip((*block)[len(*block)-len(elements):])
}

// A nil Batch keeps each part of a record in an allocation of its own, so that one who holds an id does not hold the body.

func (b *Batch) newRecord() *Record {
	if b == nil {
		return new(Record)
	}
	return &keepIn(&b.records, Record{})[0]
}

func (b *Batch) keep(data []byte) []byte {
	switch {
	case len(data) == 0:
		return nil
	case b == nil:
		return bytes.Clone(data)
	}
	return keepIn(&b.bytes, data...)
}

func (b *Batch) keepText(text string) string { return wire.Lent(b.keep(wire.Borrowed(text))) }

func (b *Batch) keepTags(tags []string) []string {
	switch {
	case len(tags) == 0:
		return nil
	case b == nil:
		return slices.Clone(tags)
	}
	return keepIn(&b.tags, tags...)
}

// Clone returns a copy that shares no memory with r.
func (r *Record) Clone() *Record {
	c := *r
	c.ID, c.Text, c.Shape, c.JSON, c.Tags = strings.Clone(r.ID), strings.Clone(r.Text), slices.Clone(r.Shape), bytes.Clone(r.JSON), slices.Clone(r.Tags)
	for i, tag := range c.Tags {
		c.Tags[i] = strings.Clone(tag)
	}
	return &c
}
