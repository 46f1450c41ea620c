package index

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/suggest"
)

// suggestTerms is how many terms of segments are read for one typed word. The largest segments go first, and have the most words.
const suggestTerms = 2000 * blockTerms

// Suggest returns the likeliest words of the live docs for each typed one. Once stop says so, it looks no further.
func Suggest(parts []Part, typed []suggest.Typed, stop func() bool) (suggest.Found, error) {
	parts = slices.Clone(parts)
	slices.SortStableFunc(parts, func(a, b Part) int {
		return cmp.Compare(b.Source.Len()-b.Deleted.Len(), a.Source.Len()-a.Deleted.Len())
	})
	found := suggest.NewFound(typed)
	for i, t := range typed {
		w := likeWords{matcher: suggest.NewMatcher(t), stop: stop, left: suggestTerms, all: suggest.Tally{}, doubtful: map[string][]holders{}}
		for _, part := range parts {
			if err := w.read(part); err != nil {
				return nil, err
			}
		}
		best, err := w.confirm()
		if err != nil {
			return nil, err
		}
		for _, c := range best {
			found[i].Add(c)
		}
	}
	return found, nil
}

// likeWords gathers the terms that match one typed word.
type likeWords struct {
	matcher *suggest.Matcher
	stop    func() bool
	left    int // terms that may yet be read
	// all counts deleted and hidden docs too. Doubtful has the parts in which those may be among a word's.
	all      suggest.Tally
	doubtful map[string][]holders
}

type holders struct {
	part Part
	docs int64
}

func (w *likeWords) add(part Part, word string, cost int, docs int64) {
	if word = strings.Clone(word); docs > 0 && word[0] > ' ' { // and so is no tag
		if w.all.Add(suggest.Candidate{Word: word, Cost: cost, Records: docs}); part.Deleted.Len() > 0 {
			w.doubtful[word] = append(w.doubtful[word], holders{part, docs})
		}
	}
}

func (w *likeWords) read(part Part) error {
	if part.Source.Len() == part.Deleted.Len() || w.stop() {
		return nil
	}
	return part.Source.wordsLike(w, part)
}

func (v *View) wordsLike(w *likeWords, part Part) error {
	for i := 0; i < kinChains && (i%64 > 0 || !w.stop()); i++ {
		for at := v.terms.firstKin[i].Load(); at != 0; at = v.terms.terms[at-1].nextKin {
			word := v.terms.textOf(&v.terms.terms[at-1])
			if cost, ok := w.matcher.Cost(word); ok {
				docs, _ := v.DocFreq(word) // a buffer reads no disk
				w.add(part, word, cost, docs)
			}
		}
	}
	return nil
}

func (s *Segment) wordsLike(w *likeWords, part Part) (err error) {
	read := beginReading()
	defer read.end()
	defer guard(&err, trapFaults())
	seg := read.of(s)
	for terms, from := seg.termsFrom(0, nil), "0"; w.left > 0; w.left-- {
		if len(terms.open.entries) == 0 && w.stop() {
			break
		} else if len(terms.open.entries) == 0 && from > string(terms.term) {
			terms.block = max(terms.block, seg.blockOf(from))
		}
		if !terms.next() {
			break
		}
		if word := wire.Lent(terms.term); word < from {
			continue
		} else if cost, ok := w.matcher.Cost(word); ok {
			w.add(part, word, cost, int64(terms.list.docs))
		} else {
			from = w.matcher.Skip()
		}
	}
	return nil
}

// confirm counts only the docs that the reader may see. That makes no word likelier, so it ends at the first that could not be among the best.
func (w *likeWords) confirm() (best []suggest.Candidate, _ error) {
	for _, c := range w.all.Ranked() {
		if len(best) == suggest.Most && suggest.Compare(c, best[suggest.Most-1]) > 0 {
			break
		}
		for _, h := range w.doubtful[c.Word] {
			if c.Records -= h.docs; w.stop() {
				continue
			}
			live, err := h.part.docFreq(c.Word, nil)
			if err != nil {
				return nil, err
			}
			c.Records += live
		}
		if c.Records > 0 {
			at, _ := slices.BinarySearchFunc(best, c, suggest.Compare)
			best = slices.Insert(best, at, c)[:min(len(best)+1, suggest.Most)]
		}
	}
	return best, nil
}
