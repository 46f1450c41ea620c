package index

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"tidewater/internal/model/property"
)

// input is one segment on its way through a merge.
type input struct {
	*reader
	moved moves // nil for a rederiver's run, which has new docs
	share share // the pieces being written
	// The docs of those lie in [first, end).
	first, end uint32
	offset     uint32 // of a run's docs within the share
	sequenceOf func(doc uint32) uint64

	sections []*io.SectionReader // by index in derived: the input's own section if the merge can reuse it, or else nil
	newTerms bool                // its terms are derived from its records
	reparse  bool                // something must be derived from all its records
	// If outlined is set, the outlines need only the records of the restricted docs, and the census of the others.
	outlined   bool
	restricted docSet
	census     property.Census

	terms    termReader
	termKey  uint64
	postings cursor
	newDocs  [maxBlockDocs]uint32 // what the docs of postings became
}

// Merge writes a segment of the live docs of parts, whose sources must be segments.
// moved[i][doc] is what became of a doc of parts[i]: its new number, or Dropped.
// Like is as for Write, and stop as for Search. Whatever is outdated in an input is derived anew.
func Merge(w io.Writer, parts []Part, like *Segment, stop func() bool) (moved [][]uint32, err error) {
	return merge(w, parts, like, stop, false)
}

// Mend is Merge for segments that may be damaged. It reads nothing but the live records
// and their phrase book, and derives all the rest anew. A doc whose sequence is lost gets the Written of its part.
func Mend(w io.Writer, parts []Part, like *Segment, stop func() bool) (moved [][]uint32, err error) {
	return merge(w, parts, like, stop, true)
}

func merge(w io.Writer, parts []Part, like *Segment, stop func() bool, recordsOnly bool) (moved [][]uint32, _ error) {
	c, docs := wholeCut(parts)
	if docs > MaxDocs {
		return nil, tooManyDocs(docs)
	}
	if err := c.deal(0, []io.Writer{w}, like, stop, recordsOnly); err != nil {
		return nil, err
	}
	return c.Moved, nil
}

// inputsOf returns the parts that have docs for some pieces.
func (c *Cut) inputsOf(pieces share, recordsOnly bool) (inputs []*input, _ error) {
	for i, p := range c.parts {
		s, ok := p.Source.(*Segment)
		if !ok {
			return nil, errors.New("only segments can be merged")
		}
		if recordsOnly && p.Written == 0 && s.layout.section(writtenSection).Len > 0 {
			return nil, errors.New("a segment cannot be mended without its place in the log")
		}
		if !moves(c.Moved[i]).anyIn(pieces) {
			continue
		}
		in := &input{reader: s.scanner(), moved: c.Moved[i], share: pieces, end: s.layout.Docs, newTerms: !s.hasTerms() || recordsOnly}
		for in.moved.within(pieces, in.end-1) == Dropped {
			in.end--
		}
		for in.moved.within(pieces, in.first) == Dropped {
			in.first++
		}
		if recordsOnly {
			s.findOffsets()
			in.sections, in.sequenceOf = make([]*io.SectionReader, len(derived)), s.salvagedSequences(p.Written)
		} else {
			in.pages.strict = true // so that the store learns of damage, and reports it
			in.sections, in.sequenceOf = reusableSections(s, p.Deleted.Len()), new(in.written(p.Written)).of
			if err := in.reuseOutline(p.Deleted.Len()); err != nil {
				return nil, err
			}
		}
		in.reparse = in.newTerms || !in.outlined || slices.Contains(in.sections, nil)
		inputs = append(inputs, in)
	}
	return inputs, nil
}

// bodiesOf returns the bodies of some docs, from which a phrase book is chosen or trained.
func bodiesOf(inputs []*input, docs []origin) bodies {
	var body []byte
	return bodies{docs: len(docs), at: func(i int) ([]byte, *facts) {
		in := inputs[docs[i].input]
		body = in.appendBody(body[:0], docs[i].doc)
		return body, &in.facts
	}}
}

func mergeTerms(builders []*builder, inputs []*input, poll *poller) {
	for _, in := range inputs {
		in.terms = in.termsFrom(0, nil)
	}
	var sorter postingSorter
	holders := slices.Clone(inputs) // of the term just written
	for !poll.step() {
		for _, in := range holders {
			if in.terms.next() {
				in.termKey = sortKey(in.terms.term)
			} else {
				inputs = slices.DeleteFunc(inputs, func(o *input) bool { return o == in })
			}
		}
		if len(inputs) == 0 {
			return
		}
		holders = leastTerm(holders[:0], inputs)
		sorter.merge(builders, holders, poll)
	}
}

// leastTerm appends the inputs that are at the least term.
func leastTerm(holders, inputs []*input) []*input {
	holders = append(holders, inputs[0])
	for _, in := range inputs[1:] {
		least := holders[0]
		if in.termKey > least.termKey {
			continue
		}
		order := -1
		if in.termKey == least.termKey {
			order = bytes.Compare(in.terms.term, least.terms.term)
		}
		if order < 0 {
			holders = holders[:0]
		}
		if order <= 0 {
			holders = append(holders, in)
		}
	}
	return holders
}

// renumber sets newDocs for a whole block at once, so that the cache misses overlap. It reports whether any is kept.
func (in *input) renumber(docs []uint32) bool {
	if in.moved == nil {
		for i, doc := range docs {
			in.newDocs[i] = in.offset + doc
		}
		return true
	}
	all, moved, share, newDocs := uint32(Dropped), in.moved, in.share, in.newDocs[:len(docs)]
	for i, doc := range docs {
		newDocs[i] = moved.within(share, doc)
		all &= newDocs[i]
	}
	return all != Dropped
}
