package abridged

import (
	"bytes"
	"math/bits"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/testing/tidebench/mix"
)

// Searched summarises only the words and tags that some searches name, and no properties. That is several times as fast,
// and a tier then says the same of each such word. But it is smaller, and so are its proofs, and it seldom runs short of its
// budget for visits.
type Searched struct {
	corpus *corpus.Corpus
	terms  []term // the first stands for none, and the instruments follow
	// These have indexes of terms.
	words, keywords map[corpus.Word]int32
	byRank          [1 << 16]rankedWord
	prefixes        map[[2]byte][][]byte // by their first letters
}

// term is a word or a tag.
type term struct {
	text             string
	isWord, inPhrase bool
}

type rankedWord struct {
	term      int32
	before    entry.Neighbour
	inPhrase  bool
	hasPrefix bool // that is searched
}

// NewSearched prepares for some searches.
func NewSearched(c *corpus.Corpus, queries []*mix.Query) *Searched {
	s := &Searched{corpus: c, terms: []term{{}}, words: map[corpus.Word]int32{}, keywords: map[corpus.Word]int32{}, prefixes: map[[2]byte][][]byte{}}
	for _, name := range corpus.Instruments {
		s.terms = append(s.terms, term{text: record.InstrumentTerm(name)})
	}
	add := func(to map[corpus.Word]int32, word corpus.Word, t term) {
		if to[word] == 0 {
			to[word], s.terms = int32(len(s.terms)), append(s.terms, t)
		} else if t.inPhrase {
			s.terms[to[word]] = t
		}
	}
	for _, q := range queries {
		for _, word := range slices.Concat(q.Words, q.AnyOf) {
			add(s.words, word, term{word.String(), true, q.Phrase})
		}
		if q.Keyword != 0 {
			add(s.keywords, q.Keyword, term{text: record.KeywordTerm(q.Keyword.String())})
		}
		if prefix := []byte(q.Prefix); len(prefix) > 1 {
			s.prefixes[[2]byte(prefix)] = append(s.prefixes[[2]byte(prefix)], prefix)
		}
	}
	for rank := 1; rank < len(s.byRank); rank++ {
		s.byRank[rank] = s.workOut(corpus.Word(rank))
	}
	return s
}

func (s *Searched) lookUp(word corpus.Word) rankedWord {
	if word < corpus.Word(len(s.byRank)) {
		return s.byRank[word]
	}
	return s.workOut(word)
}

func (s *Searched) workOut(word corpus.Word) rankedWord {
	var room [32]byte
	spelling := word.Append(room[:0])
	begins := func(prefix []byte) bool { return bytes.HasPrefix(spelling, prefix) }
	return rankedWord{
		term: s.words[word], inPhrase: s.terms[s.words[word]].inPhrase, before: entry.Before(entry.WordKey(wire.Lent(spelling))),
		hasPrefix: len(spelling) > 1 && slices.ContainsFunc(s.prefixes[[2]byte(spelling)], begins),
	}
}

// Summarise is the function of that name, for all of an archive's records.
func (s *Searched) Summarise(archive int, working chan struct{}) ([][]byte, error) {
	return inPieces(uint64(s.corpus.Members[archive].Size), 16*segmentRecords, working, func(from, to uint64) (_ []byte, err error) {
		x := &inverter{Searched: s, lists: make([]postingList, len(s.terms)), prefixed: map[corpus.Word]uint32{}}
		var runs []entry.Run
		for index := from; index < to && err == nil; index++ {
			if err = x.add(corpus.Version{Key: corpus.Key{Archive: archive, Index: index}}); index+1 == to || (index+1)%segmentRecords == 0 {
				runs = append(runs, x.run())
			}
		}
		if err != nil {
			return nil, err
		}
		return encode(&x.outliner, runs)
	})
}

// inverter lists the records of each searched term.
type inverter struct {
	*Searched
	outliner summary.Outliner
	postings entry.Postings
	lists    []postingList          // by term
	prefixed map[corpus.Word]uint32 // a record of each other word that has a searched prefix

	made     corpus.Record
	row      record.Record
	id, json []byte
	field    []rankedWord
}

type postingList struct {
	docs       []uint32
	next       uint32 // one more than the last of those
	neighbours entry.Neighbours
}

func (l *postingList) add(doc uint32) {
	if l.next <= doc {
		l.docs, l.next = append(l.docs, doc), doc+1
	}
}

func (x *inverter) add(v corpus.Version) error {
	made := &x.made
	x.corpus.Fill(made, v)
	if err := x.fillRow(); err != nil {
		return err
	}
	x.outliner.AddRow(&x.row)
	doc := x.postings.AddRecord(&x.row, len(made.Words)+len(made.Words[made.Keywords:])+bits.OnesCount32(made.Instruments))
	x.addField(doc, made.Words[:made.Description])
	x.addField(doc, made.Words[made.Description:made.Keywords])
	for i := made.Keywords; i < len(made.Words); i++ {
		if x.addField(doc, made.Words[i:i+1]); x.keywords[made.Words[i]] != 0 {
			x.lists[x.keywords[made.Words[i]]].add(doc)
		}
	}
	for set := made.Instruments; set != 0; set &= set - 1 {
		x.lists[1+bits.TrailingZeros32(set)].add(doc)
	}
	return nil
}

// listedIDs is more random ids than a tier lists. An archive with so many may have any, so its others need not be kept.
const listedIDs = 5 << 20

// fillRow sets the id, times and shape of row, as a node would read them.
func (x *inverter) fillRow() (err error) {
	made, r := &x.made, &x.row
	if x.id = x.corpus.Members[made.Archive].AppendID(x.id[:0], made.Index); made.Index >= listedIDs && bytes.IndexByte(x.id, '-') < 0 {
		x.id = x.id[:0]
	}
	r.ID, r.Sort = wire.Lent(x.id), record.Time(made.Start*1e6)
	r.Span = record.Span{Start: r.Sort, End: record.Time(made.End * 1e6)}
	switch f := &made.Footprint; len(f.Points) {
	case 0:
		r.Shape = r.Shape[:0]
	case 1:
		r.Shape = geo.AppendPoint(r.Shape[:0], float64(f.Points[0].X)/corpus.Degree, float64(f.Points[0].Y)/corpus.Degree)
	default:
		x.json = f.AppendJSON(x.json[:0])
		r.Shape, err = geo.ParseGeoJSON(x.json)
	}
	return err
}

func (x *inverter) addField(doc uint32, words []corpus.Word) {
	var last rankedWord
	x.field = x.field[:0]
	for _, word := range words { // in a loop of its own, so that the cache misses overlap
		x.field = append(x.field, x.lookUp(word))
	}
	for i, w := range x.field {
		if w.term != 0 {
			x.lists[w.term].add(doc)
		} else if w.hasPrefix {
			x.prefixed[words[i]] = doc
		}
		if w.inPhrase && i > 0 {
			x.lists[w.term].neighbours.Add(last.before)
		}
		if last.inPhrase {
			x.lists[last.term].neighbours.Add(w.before + entry.SideBits)
		}
		last = w
	}
}

// run returns the entries of the records that were added since the last call.
func (x *inverter) run() entry.Run {
	for i, t := range x.terms {
		l := &x.lists[i]
		if x.postings.AddTerm(t.text, t.isWord, l.docs, l.neighbours); !t.isWord && len(l.docs) > 0 {
			x.outliner.AddTerm(t.text)
		}
		*l = postingList{docs: l.docs[:0]}
	}
	for word, doc := range x.prefixed {
		x.postings.AddTerm(word.String(), true, []uint32{doc}, entry.Neighbours{})
	}
	clear(x.prefixed)
	return x.postings.Run()
}
