package index

import (
	"slices"
	"sort"

	"tidewater/internal/model/query"
	"tidewater/internal/model/words"
)

// manyWords is the number of scored words from which a doc has only a few of them. It is then scored by those alone,
// and hopeful, which supposes that it may have them all, would rule out nothing.
const manyWords = 8

// ranking is the part of a searcher that orders by relevance.
type ranking struct {
	weights query.Weights
	scored  []string
	scorers []cursor
	ahead   []cursor // a second cursor for each word, which hopeful moves past the leaves still in the batch
	tf      []uint32

	// With many words, held lists those of each doc of the leaf heldIn.
	held   [leafDocs][]uint16
	heldIn uint32

	// A doc that has no scored word more than n times, and one at or after
	// position tooLate[n], ranks below tooLateFor. 0 means that no position is too late.
	tooLate    [8]uint32
	tooLateFor int64
	// mayHaveRadicals is about the segment. Those take up positions, and no length.
	mayHaveRadicals bool
}

func (r *ranking) start(q *query.Query, p query.Page) {
	r.weights, r.scored, r.tooLate, r.tooLateFor = p.Weights, q.ScoredWords(), [8]uint32{}, noRank
	n := len(r.scored)
	r.scorers, r.ahead, r.tf = slices.Grow(r.scorers[:0], n)[:n], slices.Grow(r.ahead[:0], n)[:n], slices.Grow(r.tf[:0], n)[:n]
}

func (r *ranking) bindScorers(seg *reader) {
	r.heldIn, r.mayHaveRadicals = exhausted, len(r.scored) > 0 && seg.hasIdeographs()
	for i, word := range r.scored {
		l := seg.findTerm(NewKey(word))
		r.scorers[i].reset(seg, l)
		r.ahead[i].reset(seg, l)
	}
}

func (seg *reader) hasIdeographs() bool {
	if known := seg.ideographs.Load(); known != nil {
		return *known
	}
	found := false
	for terms := seg.termsFrom(seg.blockOf(words.FirstIdeograph), nil); terms.next(); {
		if string(terms.term) >= words.FirstIdeograph {
			found = string(terms.term) < words.AfterIdeographs
			break
		}
	}
	seg.ideographs.Store(&found)
	return found
}

func (s *searcher) score(doc, words uint32) int64 {
	if len(s.scorers) >= manyWords {
		return s.scoreSparsely(doc, words)
	}
	for i := range s.scorers {
		s.positions[0] = s.scorers[i].appendPositions(s.positions[0][:0], doc)
		s.tf[i] = uint32(len(s.positions[0]))
	}
	return s.weights.Rank(s.tf, words)
}

// scoreSparsely is score at the cost of one look at each word for a leaf, and not for a doc.
func (s *searcher) scoreSparsely(doc, words uint32) (rank int64) {
	if leaf := doc >> leafBits; leaf != s.heldIn {
		s.heldIn = leaf
		for i := range s.held {
			s.held[i] = s.held[i][:0]
		}
		for word := range s.scorers {
			for m := s.scorers[word].mask(leaf); m != 0; m &= m - 1 {
				s.held[firstDoc(0, m)] = append(s.held[firstDoc(0, m)], uint16(word))
			}
		}
	}
	damping := s.weights.Damping(words)
	for _, word := range s.held[doc%leafDocs] {
		s.positions[0] = s.scorers[word].appendPositions(s.positions[0][:0], doc)
		rank += s.weights.Part(int(word), uint32(len(s.positions[0])), damping)
	}
	return rank
}

// hopeful returns the docs of mask that may reach a rank, by their postings alone. A rank falls with the doc's length,
// which is stored in its entry. To avoid reading that, the last position of a scored word gives a lower bound on the
// length: positions rise by at most two from one word to the next.
func (r *ranking) hopeful(leaf uint32, mask uint64, rank int64) uint64 {
	if len(r.scorers) >= manyWords || r.mayHaveRadicals {
		return mask
	}
	if rank != r.tooLateFor {
		r.aimAt(rank)
	}
	var uses [leafDocs]use
	for i := range r.ahead {
		r.ahead[i].noteUses(leaf, &uses)
	}
	for m := mask; m != 0; m &= m - 1 {
		u := uses[firstDoc(0, m)]
		late := r.tooLate[min(u.times, 7)]
		mask &^= m & -m & -uint64(bit(late != 0)&bit(u.last >= late))
	}
	return mask
}

// aimAt computes tooLate for a rank.
func (r *ranking) aimAt(rank int64) {
	const longest = 256
	for n := 1; n < len(r.tooLate)-1; n++ {
		for i := range r.tf {
			r.tf[i] = uint32(n)
		}
		words := sort.Search(longest, func(words int) bool { return r.weights.Rank(r.tf, uint32(words+1)) < rank })
		if words < longest {
			r.tooLate[n] = uint32(max(2*words, 1))
		}
	}
	r.tooLateFor = rank
}
