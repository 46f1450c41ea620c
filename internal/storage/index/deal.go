package index

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
)

// deal is every merge. It writes the records of one piece after another, then the terms of all together, and then the
// other sections of each.
func (c *Cut) deal(first int, outputs []io.Writer, like *Segment, stop func() bool, recordsOnly bool) (err error) {
	defer guard(&err, trapFaults())
	all := share{uint32(first) * MaxDocs, uint32(len(outputs)) * MaxDocs}
	inputs, err := c.inputsOf(all, recordsOnly)
	if err != nil {
		return err
	}
	poll := poller{stop: stop}
	builders, holders := make([]*builder, len(outputs)), make([][]*input, len(outputs))
	withTerms := slices.DeleteFunc(slices.Clone(inputs), func(in *input) bool { return in.newTerms })
	var copier rowCopier
	for i, w := range outputs {
		piece, docs := all.piece(i), c.sizes[first+i]
		holders[i] = slices.DeleteFunc(slices.Clone(inputs), func(in *input) bool { return !in.moved.anyIn(piece) })
		origins := arrangeInputs(holders[i], piece, docs, &poll)
		if poll.err != nil {
			return poll.err
		}
		if builders[i], err = newBuilder(w, bodiesOf(holders[i], origins), like); err != nil {
			return err
		}
		for _, run := range copier.copy(builders[i], holders[i], origins, &poll) {
			run.offset, withTerms = uint32(i)*MaxDocs, append(withTerms, run)
		}
		if err := cmp.Or(poll.err, builders[i].out.err); err != nil {
			return err
		}
		builders[i].startTerms()
	}
	mergeTerms(builders, withTerms, &poll)
	for i, b := range builders {
		if err := cmp.Or(poll.err, b.out.err); err != nil {
			return err
		}
		if err := mergeSections(b, holders[i], all.piece(i)); err != nil {
			return err
		}
		if err := b.finish(); err != nil {
			return err
		}
		builders[i] = nil
	}
	return nil
}

// share is some pieces of a cut in a row, as a range of the values of Cut.Moved.
type share struct{ from, docs uint32 }

func (s share) piece(i int) share { return share{s.from + uint32(i)*MaxDocs, MaxDocs} }

// moves is one input's part of Cut.Moved. Each deal numbers the docs of its own pieces while others read them, to see that
// they are not theirs, so access is atomic.
type moves []uint32

// within returns where a doc goes, counted from the start of a share, or Dropped if it goes elsewhere.
func (m moves) within(s share, doc uint32) uint32 {
	to := atomic.LoadUint32(&m[doc]) - s.from
	return to | -uint32(bit(to >= s.docs))
}

func (m moves) set(doc, to uint32) { atomic.StoreUint32(&m[doc], to) }

func (m moves) anyIn(s share) bool {
	for doc := range uint32(len(m)) {
		if m.within(s, doc) != Dropped {
			return true
		}
	}
	return false
}

func mergeSections(b *builder, inputs []*input, piece share) error {
	for _, in := range inputs {
		b.outline.open.AddCensus(in.census)
		var moved []uint32
		for i, section := range in.sections {
			if section == nil || section.Size() == 0 {
				continue
			}
			for doc := len(moved); doc < len(in.moved); doc++ {
				moved = append(slices.Grow(moved, len(in.moved)-doc), in.moved.within(piece, uint32(doc)))
			}
			if err := b.derived[i].Merge(section, moved); err != nil {
				return fmt.Errorf("section %s: %w", derived[i].Name, err)
			}
		}
	}
	return nil
}
