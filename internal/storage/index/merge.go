package index

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
)

// input is one segment on its way through a merge.
type input struct {
	*reader
	moved []uint32 // by old doc: Dropped, or the new doc once it is known; nil for a rederiver's run, which has new docs
	// The kept docs lie in [first, end).
	first, end uint32

	sections []*io.SectionReader // by index in derived: the input's own section if the merge can reuse it, or else nil
	newTerms bool                // its terms are derived from its records
	reparse  bool                // something must be derived from its records

	doc   uint32 // the next old doc to copy
	row   row
	place place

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
// and their phrase book, and derives all the rest anew.
func Mend(w io.Writer, parts []Part, like *Segment, stop func() bool) (moved [][]uint32, err error) {
	return merge(w, parts, like, stop, true)
}

func merge(w io.Writer, parts []Part, like *Segment, stop func() bool, recordsOnly bool) (moved [][]uint32, err error) {
	defer guard(&err, trapFaults())
	var inputs []*input
	docs := 0
	for _, p := range parts {
		s, ok := p.Source.(*Segment)
		if !ok {
			return nil, errors.New("only segments can be merged")
		}
		if recordsOnly {
			s.findOffsets()
		}
		in := &input{reader: s.scanner(), moved: make([]uint32, s.Len())}
		in.pages.strict = !recordsOnly // so that the store learns of damage, and reports it
		for doc := range p.Deleted.All() {
			in.moved[doc] = Dropped
		}
		in.sections, in.newTerms = reusableSections(s, p.Deleted.Len()), s.staleTerms || recordsOnly
		if recordsOnly {
			clear(in.sections)
		}
		in.reparse = in.newTerms || slices.Contains(in.sections, nil)
		moved = append(moved, in.moved)
		if kept := s.Len() - p.Deleted.Len(); kept > 0 {
			for in.end = s.layout.Docs; in.moved[in.end-1] == Dropped; in.end-- {
			}
			for in.moved[in.first] == Dropped {
				in.first++
			}
			inputs, docs = append(inputs, in), docs+kept
		}
	}
	b, err := newBuilder(w, bodiesOf(inputs, docs, recordsOnly), like)
	if err != nil {
		return nil, err
	}
	poll := poller{stop: stop}
	runs := mergeRows(b, slices.Clone(inputs), &poll)
	b.startTerms()
	current := slices.DeleteFunc(slices.Clone(inputs), func(in *input) bool { return in.newTerms })
	mergeTerms(b, append(current, runs...), &poll)
	if err := cmp.Or(poll.err, b.out.err); err != nil {
		return nil, err
	}
	if err := mergeSections(b, inputs); err != nil {
		return nil, err
	}
	return moved, b.finish()
}

func mergeSections(b *builder, inputs []*input) error {
	for _, in := range inputs {
		for i, section := range in.sections {
			if section == nil {
				continue
			}
			if err := b.derived[i].Merge(section, in.moved); err != nil {
				return fmt.Errorf("section %s: %w", derived[i].Name, err)
			}
		}
	}
	return nil
}

// bodiesOf returns the inputs' bodies, from which a phrase book is chosen or trained. They are only sampled, so dropped
// docs may be among them, unless keptOnly is set because those may be unreadable.
func bodiesOf(inputs []*input, docs int, keptOnly bool) bodies {
	var body []byte
	all := 0
	for _, in := range inputs {
		all += in.Len()
	}
	return bodies{docs, func(i int) ([]byte, *facts) {
		doc, rest := i*all/docs, inputs
		for ; doc >= rest[0].Len(); rest = rest[1:] {
			doc -= rest[0].Len()
		}
		for keptOnly && rest[0].moved[doc] == Dropped {
			doc = (doc + 1) % rest[0].Len()
		}
		body = rest[0].appendBody(body[:0], uint32(doc))
		return body, &rest[0].facts
	}}
}

// mergeRows interleaves the inputs' docs by place. Each input's docs stay in their order, so that postings can be
// merged as streams. It returns the rederiver's runs, which hold the terms of the inputs that have newTerms.
func mergeRows(b *builder, inputs []*input, poll *poller) (runs []*input) {
	anew := rederiver{builder: b}
	for _, in := range inputs {
		in.loadRow(0)
	}
	var body []byte
	for len(inputs) > 0 && b.out.err == nil && !poll.step() {
		first := 0
		for i, in := range inputs {
			if in.place.compare(inputs[first].place) < 0 {
				first = i
			}
		}
		in := inputs[first]
		if in.reparse {
			r, err := in.record(in.doc)
			if err != nil {
				poll.err = err
				break
			}
			anew.add(in, r)
		}
		if in.layout.BookInfo.Hash != b.layout.BookInfo.Hash {
			body = in.appendBody(body[:0], in.doc)
			in.row.body = b.encode(body, &in.facts)
		}
		in.moved[in.doc] = b.addRow(&in.row)
		if !in.loadRow(in.doc + 1) {
			inputs = slices.Delete(inputs, first, first+1)
		}
	}
	anew.closeRun()
	return anew.runs
}

// loadRow reads the first kept doc at or after doc, if there is one.
func (in *input) loadRow(doc uint32) bool {
	for in.doc = doc; in.doc < in.layout.Docs; in.doc++ {
		if in.moved[in.doc] != Dropped {
			in.row = in.reader.row(in.row.shape, in.doc)
			in.place = placeOf(in.row.shape, in.row.sort)
			return true
		}
	}
	return false
}

func mergeTerms(b *builder, inputs []*input, poll *poller) {
	for _, in := range inputs {
		in.terms = in.termsFrom(0, nil)
	}
	heads := make([]uint64, 2*len(inputs))
	holders := slices.Clone(inputs) // of the term just written
	for b.out.err == nil && !poll.step() {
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
		mergePostings(&b.terms.lists, holders, heads)
		b.terms.endTerm(holders[0].terms.term)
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

// mergePostings needs room for two heads for each holder.
func mergePostings(w *listWriter, holders []*input, heads []uint64) {
	// A head has an input's next new doc in its high half and the input's index in its low half. They are the leaves of a
	// tournament, in which node i is the lesser of nodes 2i and 2i+1, so the least is found without branches.
	n := len(holders)
	for i, in := range holders {
		in.postings.reset(in.reader, in.terms.list)
		heads[n+i] = uint64(in.nextPosting())<<32 | uint64(i)
	}
	for i := n - 1; i > 0; i-- {
		heads[i] = min(heads[2*i], heads[2*i+1])
	}
	word := !isTag(holders[0].terms.term)
	for head := heads[1]; head>>32 != exhausted; {
		i := int(uint32(head))
		in := holders[i]
		var positions []byte
		if word {
			positions = in.postings.rawPositions()
		}
		w.add(uint32(head>>32), positions)
		in.postings.i++
		head = uint64(in.nextPosting())<<32 | uint64(i)
		for node := n + i; node > 1; node >>= 1 {
			heads[node] = head
			head = min(head, heads[node^1])
		}
	}
}

// nextPosting moves the cursor to a doc that is kept, and returns its new number or exhausted.
func (in *input) nextPosting() uint32 {
	for c := &in.postings; ; c.i++ {
		if c.i == c.n {
			if !c.load(in.first) || c.docs[0] >= in.end {
				return exhausted
			}
			in.renumber(c.docs[:c.n])
		}
		if doc := in.newDocs[c.i]; doc != Dropped {
			return doc
		}
	}
}

// renumber sets newDocs for a whole block at once, so that the cache misses overlap.
func (in *input) renumber(docs []uint32) {
	if in.moved == nil {
		copy(in.newDocs[:], docs)
		return
	}
	for i, doc := range docs {
		in.newDocs[i] = in.moved[doc]
	}
}
