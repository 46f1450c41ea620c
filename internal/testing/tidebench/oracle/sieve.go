package oracle

import (
	"math"
	"slices"
	"strings"

	"tidewater/internal/local/corpus"
)

// A sieve lists the searches that a record might match, so that a scan need not try every pair. Each search
// is filed under one thing that its matches must have.
type sieve struct {
	common   [][]lead          // by rank, with the prefixes of that word
	anyLead  [commonWords]bool // for each of those; small enough to stay in a core's cache
	words    map[corpus.Word][]lead
	prefixes map[byte][]prefixLead // by first letter
	records  map[corpus.Key][]lead
	columns  [360][]lead // by degree of longitude
	always   []lead
}

type lead struct {
	search int
	box    corpus.Box
}

type prefixLead struct {
	lead
	prefix string
}

const commonWords = 1 << 16

var world = corpus.Box{Min: corpus.Point{X: math.MinInt32, Y: math.MinInt32}, Max: corpus.Point{X: math.MaxInt32, Y: math.MaxInt32}}

func column(p corpus.Point) int32 { return (p.X + 180*corpus.Degree) / corpus.Degree }

func newSieve(c *corpus.Corpus, searches []Search) *sieve {
	s := &sieve{words: map[corpus.Word][]lead{}, prefixes: map[byte][]prefixLead{}, records: map[corpus.Key][]lead{}}
	for i := range searches {
		q, l := searches[i].Query, lead{i, world}
		if q.Area != nil {
			l.box = corpus.Bounds(q.Area)
		} else if f := q.Filter; f != nil && f.Op == "AND" && f.Kids[0].Box != nil {
			l.box = corpus.Bounds(f.Kids[0].Box)
		}
		switch {
		case q.IDs != nil:
			s.fileIDs(c, q.IDs, l)
		case q.Words != nil:
			rarest := slices.Max(q.Words)
			s.words[rarest] = append(s.words[rarest], l)
		case q.AnyOf != nil:
			for _, word := range q.AnyOf {
				s.words[word] = append(s.words[word], l)
			}
		case q.Prefix != "":
			s.prefixes[q.Prefix[0]] = append(s.prefixes[q.Prefix[0]], prefixLead{l, q.Prefix})
		case l.box != world:
			for x := column(l.box.Min); x <= column(l.box.Max); x++ {
				s.columns[x] = append(s.columns[x], l)
			}
		default:
			s.always = append(s.always, l)
		}
	}
	s.common = make([][]lead, commonWords)
	for word := corpus.Word(1); word < commonWords; word++ {
		s.common[word] = s.appendByWord(nil, word)
		s.anyLead[word] = s.common[word] != nil
	}
	return s
}

func (s *sieve) fileIDs(c *corpus.Corpus, ids []string, l lead) {
	for number := range c.Members {
		for _, id := range ids {
			if index, ok := c.Members[number].Index(id); ok {
				key := corpus.Key{Archive: number, Index: index}
				s.records[key] = append(s.records[key], l)
			}
		}
	}
}

func (s *sieve) appendByWord(dst []lead, word corpus.Word) []lead {
	var room [32]byte
	spelling := string(word.Append(room[:0]))
	for _, p := range s.prefixes[spelling[0]] {
		if strings.HasPrefix(spelling, p.prefix) {
			dst = append(dst, p.lead)
		}
	}
	return append(dst, s.words[word]...)
}

// appendLeads appends the record's leads, some of them more than once.
func (s *sieve) appendLeads(dst []lead, r *corpus.Record, box corpus.Box) []lead {
	for _, word := range r.Words {
		if word >= commonWords {
			dst = s.appendByWord(dst, word)
		} else if s.anyLead[word] {
			dst = append(dst, s.common[word]...)
		}
	}
	for x := column(box.Min); x <= column(box.Max); x++ {
		dst = append(dst, s.columns[x]...)
	}
	return append(append(dst, s.records[r.Key]...), s.always...)
}
