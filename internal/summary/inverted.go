package summary

import (
	"slices"
	"strings"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/cells"
)

// Inverted makes a whole summary from an index. It takes every doc in ascending order, and then every term.
type Inverted struct {
	Outliner
	spans   []record.Span // by doc
	floors  floors
	settled int // how many visits were left when they were last cut
	// visited has the places of the docs that may be keyed by place, and first is one more than where a doc's start.
	visited []docVisit
	first   []int32
	run     Run
	ended   bool // the last doc has come
	places  []cells.Place
	last    string // the last word, whose prefixes are keys already
}

type docVisit struct {
	doc   uint32
	place cells.Place
}

// NewInverted is for docs below that number.
func NewInverted(docs int) *Inverted {
	return &Inverted{spans: make([]record.Span, docs), first: make([]int32, docs)}
}

// Doc implements Scanner.
func (v *Inverted) Doc(d *Doc) bool {
	doc, words, r := d.Number, d.Words, &record.Record{ID: d.ID, Shape: d.Shape, Sort: d.Sort, Span: d.Span}
	span := spanOf(r)
	v.spans[doc], v.places = span, v.places[:0]
	v.add(r, func(box geo.Box, times record.Span) {
		var ok bool
		if v.places, ok = cells.AppendPlaces(v.places, box, maxBoxPlaces); !ok {
			v.s.wide.Add(box, times)
		}
	})
	slices.Sort(v.places)
	for _, p := range slices.Compact(v.places) {
		if v.floors.keys(p, span.End) {
			v.s.visits, v.visited = append(v.s.visits, visit{p, weightOf(words), span.End}), append(v.visited, docVisit{doc, p})
		}
	}
	if len(v.s.visits) > 2*v.settled+builderRecords {
		v.settle()
	}
	v.run.entries = append(v.run.entries, packed{key: IDKey(r.ID)})
	return true
}

// settle leaves out the visits that newer ones have displaced.
func (v *Inverted) settle() {
	v.s.visits = v.s.visits.normalize()
	v.floors, v.settled = v.s.visits.floors(), len(v.s.visits)
	v.visited = slices.DeleteFunc(v.visited, func(d docVisit) bool { return !v.floors.keys(d.place, v.spans[d.doc].End) })
}

// endDocs follows the last Doc.
func (v *Inverted) endDocs() {
	if v.ended {
		return
	}
	v.ended = true
	v.settle()
	for i, d := range slices.Backward(v.visited) {
		v.first[d.doc] = int32(i + 1)
	}
	v.run.entries = normalize(v.run.entries)
	v.s.ids = len(v.run.entries)
}

// Term implements Scanner.
func (v *Inverted) Term(term string, isWord bool, docs []uint32, neighbours Neighbours) {
	v.endDocs()
	key, u := TermKey(term), Usage{Neighbours: neighbours}
	for i, doc := range docs {
		if ahead := i + 16; ahead < len(docs) {
			cpu.PrefetchAt(&v.spans[docs[ahead]])
			cpu.PrefetchAt(&v.first[docs[ahead]])
		}
		span := v.spans[doc]
		if last := &u.spans[MaxSpans-1]; u.n == MaxSpans && span.End < last.End {
			last.Start = min(last.Start, span.Start)
		} else {
			u.add(span)
		}
		for i := int(v.first[doc]) - 1; i >= 0 && i < len(v.visited) && v.visited[i].doc == doc; i++ {
			v.run.entries = append(v.run.entries, packed{key.At(v.visited[i].place), int64(span.End)})
		}
	}
	from := len(v.run.uses)
	v.run.uses = u.append(v.run.uses)
	v.run.entries = append(v.run.entries, packed{key, locate(from, len(v.run.uses))})
	if !isWord {
		v.AddTerm(term)
		return
	}
	for size := MinPrefix; size <= min(len(term), maxPrefix); size++ {
		if len(v.last) < size || v.last[:size] != term[:size] {
			v.run.entries = append(v.run.entries, packed{key: PrefixKey(term[:size])})
		}
	}
	v.last = strings.Clone(term)
}

// Summary follows the last Term.
func (v *Inverted) Summary() *Summary {
	v.endDocs()
	entries := sortEntries(v.run.entries)
	v.run.entries = entries[:0]
	for _, e := range entries {
		switch last := len(v.run.entries) - 1; {
		case last < 0 || v.run.entries[last].key != e.key:
			v.run.entries = append(v.run.entries, e)
		case e.key.Kind() == Term: // two terms with one key
			var u Usage
			u.Set(v.run.entries[last].uses(v.run.uses))
			u.merge(e.uses(v.run.uses))
			from := len(v.run.uses)
			v.run.uses = u.append(v.run.uses)
			v.run.entries[last].value = locate(from, len(v.run.uses))
		default:
			v.run.entries[last].value = max(v.run.entries[last].value, e.value)
		}
	}
	s := v.s
	s.normalize()
	s.runs = []Run{v.run}
	return &s
}

// weightOf is that of a visit by a record of so many words.
func weightOf(words int) int32 { return int32(words + 2) }
