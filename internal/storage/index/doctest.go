package index

import (
	"strings"
	"sync"
	"unicode"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// docTest is a condition that terms cannot decide: one on a property or an id, a query.Pattern, or a place or
// a time that the walk of the tree does not apply. Columns and envelopes say which docs
// surely meet it and which may, and the few in between are read.
type docTest struct {
	query  *query.Query
	source testable
	poll   *poller
	reader property.Reader

	// byTime is set for a test of datetime that only times can pass. times then spans those, and oneSpan says that
	// every time within it passes.
	byTime, oneSpan bool
	times           record.Span

	// sure and unsure are what the columns say of the leaves in [first, end): the docs that pass, and those whose
	// records must be read. If whole is set, element 0 stands for every one of those leaves.
	first, end   uint32
	whole        bool
	sure, unsure blockMasks
}

// testable is what a docTest needs from a source.
type testable interface {
	// columnsAt returns the block of columns that includes leaf, and the leaves [first, end) that it covers. It reports
	// false if no columns that serve t were built for those leaves. A nil t stands for every test.
	columnsAt(leaf uint32, t *property.Test) (b columnBlock, first, end uint32, ok bool)
	// lacksNumbers reports whether a property's column in such a block lacks some numbers that its strings spell.
	lacksNumbers(b columnBlock, name string) bool
	// sortedIn returns the docs of a mask whose sort time is in span.
	sortedIn(leaf uint32, mask uint64, span record.Span) uint64
	sortOf(doc uint32) record.Time
	// relate says whether no doc of a leaf meets a condition of place or time (Outside), or every one does (Inside).
	relate(q *query.Query, leaf uint32) geo.Relation
	meets(t *docTest, doc uint32, s *searcher) bool
}

// compileTest returns a condition that applies a docTest for q. If every match must have certain words, the condition
// requires those too, so that postings rule out most docs first.
func (p *plan) compileTest(q *query.Query) *condition {
	c := p.new(opTest)
	c.test = newDocTest(q)
	terms := wordsNeeded(q)
	if len(terms) == 0 {
		return c
	}
	all := p.overTerms(opAnd, terms)
	all.add(c)
	return all
}

// wordsNeeded returns a few words that a title or description must have to pass q. It takes only runs of ASCII letters
// and digits between two spaces, since every version of the tokenizer makes those one word.
func wordsNeeded(q *query.Query) (terms []string) {
	const most = 4
	if q.Op != query.Property || q.Test.Name != "title" && q.Test.Name != "description" {
		return nil
	}
	for _, run := range q.Test.Runs() {
		tokens := strings.Split(run, " ")
		for i := 1; i < len(tokens)-1 && len(terms) < most; i++ {
			if split := words.Split(tokens[i]); len(split) == 1 && split[0] == strings.ToLower(tokens[i]) && !strings.ContainsFunc(tokens[i], isOdd) {
				terms = append(terms, split[0])
			}
		}
	}
	return terms
}

func isOdd(c rune) bool { return c > unicode.MaxASCII || !unicode.IsLetter(c) && !unicode.IsDigit(c) }

func newDocTest(q *query.Query) *docTest {
	t := &docTest{query: q}
	if q.Op == query.Property && q.Test.Name == "datetime" {
		t.times, t.byTime = q.Test.Times()
		t.oneSpan = len(q.Test.Edges) == 2
	}
	return t
}

func (t *docTest) bind(source testable, s *searcher) {
	t.source, t.poll, t.first, t.end = source, &s.poll, 0, 0
}

// inColumns reports whether columns have the values that t tests.
func (t *docTest) inColumns() bool {
	return t.query.Op == query.Property && !record.IsCore(t.query.Test.Name)
}

// load reads what the columns say of a leaf and its neighbours, and returns its index in sure and unsure.
// For a test by time, sure has the docs with no datetime.
func (t *docTest) load(leaf uint32) uint32 {
	if leaf < t.first || leaf >= t.end {
		b, first, end, ok := t.source.columnsAt(leaf, t.query.Test)
		ok = ok && (!t.query.Test.NeedsNumbers() || !t.source.lacksNumbers(b, t.query.Test.Name))
		t.first, t.end, t.whole = first, end, !ok || b.count == 0
		t.sure, t.unsure = blockMasks{}, blockMasks{}
		switch {
		case !ok:
			t.unsure[0] = allDocs
		case t.byTime:
			b.marked(undatedDocs, &t.sure)
		default:
			b.marked(overflowDocs, &t.unsure)
			if c, ok := b.find(t.query.Test.Name); ok {
				t.poll.spend(c.pick(t.query.Test, &t.sure, &t.unsure))
			}
		}
	}
	if t.whole {
		return 0
	}
	return leaf - t.first
}

// seek is condition.seek for a docTest. It reads no further than the block of leaf.
func (t *docTest) seek(leaf uint32, docs uint32) uint32 {
	if leaf >= leaves(docs) {
		return exhausted
	}
	if !t.inColumns() {
		return leaf
	}
	i := t.load(leaf)
	for t.sure[i]|t.unsure[i] == 0 {
		if i, leaf = i+1, leaf+1; t.whole || leaf == t.end {
			return t.end
		}
	}
	return leaf
}

// sort returns the docs of want that surely meet t, and those whose records must be read. The rest fail.
func (t *docTest) sort(leaf uint32, want uint64) (sure, unsure uint64) {
	switch op := t.query.Op; {
	case t.inColumns():
		i := t.load(leaf)
		return want & t.sure[i], want & t.unsure[i] &^ t.sure[i]
	case t.byTime:
		i := t.load(leaf)
		if want = t.source.sortedIn(leaf, want&^t.sure[i], t.times); !t.oneSpan {
			want = keep(leaf, want, func(doc uint32) bool { return t.query.Test.Has(property.OfTime(t.source.sortOf(doc))) })
		}
		return want &^ t.unsure[i], want & t.unsure[i]
	case op != query.Property && op != query.ID && op != query.Pattern:
		switch t.source.relate(t.query, leaf) {
		case geo.Outside:
			return 0, 0
		case geo.Inside:
			return want, 0
		}
	}
	return 0, want
}

// mask is condition.mask for a docTest.
func (t *docTest) mask(leaf uint32, want uint64, exact *searcher) uint64 {
	sure, unsure := t.sort(leaf, want)
	if exact == nil {
		return sure | unsure
	}
	return sure | keep(leaf, unsure, func(doc uint32) bool { return !t.poll.step() && t.source.meets(t, doc, exact) })
}

func (seg *reader) sortedIn(leaf uint32, mask uint64, span record.Span) uint64 {
	var sum envelope
	switch seg.envelope(0, leaf, &sum); {
	case !span.Overlaps(sum.sorts):
		return 0
	case span.Contains(sum.sorts):
		return mask
	}
	rows := seg.rowsOf(leaf)
	return rows.sortedIn(mask, span)
}

func (seg *reader) sortOf(doc uint32) record.Time {
	rows := seg.rowsOf(doc >> leafBits)
	return rows.sort(doc)
}

func (seg *reader) relate(q *query.Query, leaf uint32) geo.Relation {
	var sum envelope
	switch seg.envelope(0, leaf, &sum); {
	case q.Op == query.During && q.Span.Overlaps(sum.spans):
		return geo.Crosses
	case q.Op == query.During, sum.traits&hasShape == 0, !q.Region.Bounds().Intersects(sum.box):
		return geo.Outside
	case sum.traits&hasNull == 0 && q.Region.IsBox() && q.Region.Bounds().Contains(sum.box):
		return geo.Inside
	}
	return geo.Crosses
}

func (seg *reader) meets(t *docTest, doc uint32, s *searcher) bool {
	var r record.Record
	switch rows := seg.rowsOf(doc >> leafBits); t.query.Op {
	case query.Property:
		seg.text = seg.appendBody(seg.text[:0], doc)
		return t.query.Test.Passes(&t.reader, seg.text, s.meter)
	case query.During:
		return rows.overlaps(doc, t.query.Span)
	case query.Pattern:
		whole := seg.recordFor(s, doc)
		return whole != nil && t.query.MatchMetered(whole, s.meter)
	case query.ID:
		r.ID = seg.id(doc)
	default:
		s.shape = rows.footprint(s.shape, doc)
		r.Shape = s.shape
	}
	return t.query.MatchMetered(&r, s.meter)
}

// bufferLeaves is the number of leaves in each of a buffer's blocks of columns. The docs after the last whole block are
// tested by reading their records.
const bufferLeaves = 8

// bufferColumns is the columns of a Buffer. The first search that needs a block builds it.
type bufferColumns struct{ blocks sync.Map }

func (*View) lacksNumbers(columnBlock, string) bool { return false }

func (v *View) columnsAt(leaf uint32, _ *property.Test) (b columnBlock, first, end uint32, ok bool) {
	first = leaf - leaf%bufferLeaves
	if end = first + bufferLeaves; end<<leafBits > v.size() {
		return b, first, end, false
	}
	encoded, ok := v.buffer.columns.blocks.Load(first)
	if !ok {
		var builder blockBuilder
		var reader property.Reader
		for doc, r := range v.records[first<<leafBits : end<<leafBits] {
			builder.addRecord(&reader, uint16(doc), r, nil)
		}
		encoded, _ = v.buffer.columns.blocks.LoadOrStore(first, builder.encode())
	}
	bytes, _ := encoded.([]byte)
	return readColumnBlock(heapStretch(bytes)), first, end, true
}

func (v *View) sortedIn(leaf uint32, mask uint64, span record.Span) uint64 {
	return keep(leaf, mask, func(doc uint32) bool { return span.Start <= v.docs[doc].sort && v.docs[doc].sort <= span.End })
}

func (v *View) sortOf(doc uint32) record.Time { return v.docs[doc].sort }

func (v *View) relate(*query.Query, uint32) geo.Relation { return geo.Crosses }

func (v *View) meets(t *docTest, doc uint32, s *searcher) bool {
	if t.query.Op == query.Property {
		return t.query.Test.Passes(&t.reader, v.records[doc].JSON, s.meter)
	}
	return t.query.MatchMetered(v.records[doc], s.meter)
}
