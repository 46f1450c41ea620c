package index

import (
	"cmp"
	"math/bits"
)

// The weights of words come from live docs alone, so that they do not depend on how often a record was rewritten, or on
// when merges ran. A source's own figures include its deleted docs, whose share is taken off here.

// Words is the total length of the live docs, in words.
func (p Part) Words() (int64, error) { return p.words(nil) }

func (p Part) words(stop func() bool) (int64, error) {
	if p.Deleted.Len() == 0 {
		return p.Source.Words(), nil
	}
	dead, err := p.Source.wordsOf(p.Deleted, stop)
	return p.Source.Words() - dead, err
}

// DocFreq is the number of live docs that hold a word.
func (p Part) DocFreq(word string) (int64, error) { return p.docFreq(word, nil) }

func (p Part) docFreq(word string, stop func() bool) (int64, error) {
	all, err := p.Source.DocFreq(word)
	if err != nil || all == 0 || p.Deleted.Len() == 0 {
		return all, err
	}
	dead, err := p.Source.holdersAmong(p.Deleted, word, stop)
	return all - dead, err
}

func (v *View) wordsOf(docs Bitmap, _ func() bool) (words int64, _ error) {
	for doc := range docs.All() {
		words += int64(v.docs[doc].words)
	}
	return words, nil
}

func (v *View) holdersAmong(docs Bitmap, word string, _ func() bool) (holders int64, _ error) {
	v.terms.lookup(NewKey(word), v.size(), func(leaf uint32, mask uint64) { holders += int64(bits.OnesCount64(mask & docs.mask(leaf))) })
	return holders, nil
}

// lastSum is the total length of the set of a segment's docs that was last asked about.
type lastSum struct {
	docs  Bitmap
	words int64
}

var noSum lastSum

// wordsOf reads the lengths of only those docs in which the set differs from that of the last call.
func (s *Segment) wordsOf(docs Bitmap, stop func() bool) (_ int64, err error) {
	kept := &s.tallies.deadWords[docs.audiencesHidden()]
	last := cmp.Or(kept.Load(), &noSum)
	if docs == last.docs {
		return last.words, nil
	}
	read := beginReading().until(stop)
	defer read.end()
	defer guard(&err, trapFaults())
	r, words := read.of(s), last.words
	for leaf := range leaves(s.layout.Docs) {
		changed := docs.mask(leaf) ^ last.docs.mask(leaf)
		if changed == 0 {
			continue
		}
		for rows := r.rowsOf(leaf); changed != 0; changed &= changed - 1 {
			if doc := firstDoc(leaf, changed); docs.Has(doc) {
				words += int64(rows.words(doc))
			} else {
				words -= int64(rows.words(doc))
			}
		}
	}
	kept.Store(&lastSum{docs, words})
	return words, nil
}

func (s *Segment) holdersAmong(docs Bitmap, word string, stop func() bool) (holders int64, err error) {
	read := beginReading().until(stop)
	defer read.end()
	defer guard(&err, trapFaults())
	r, c := read.of(s), new(cursor)
	c.reset(r, r.findTerm(NewKey(word)))
	for leaf := uint32(0); leaf < leaves(s.layout.Docs); leaf++ {
		if mask := docs.mask(leaf); mask != 0 {
			holders += int64(bits.OnesCount64(mask & c.mask(leaf)))
			leaf = max(leaf+1, c.seek(leaf<<leafBits)>>leafBits) - 1 // the leaves before the next holder's have none
		}
	}
	return holders, nil
}

// WordStats returns the length in words of the live docs of some parts, and how many of them hold each of some words.
// It gives up with ErrStopped once stop says so.
func WordStats(parts []Part, words []string, stop func() bool) (length int64, holders []int64, _ error) {
	if err := fetchTerms(parts, words, stop); err != nil {
		return 0, nil, err
	}
	holders = make([]int64, len(words))
	for _, part := range parts {
		n, err := part.words(stop)
		length += n
		for i := 0; i < len(words) && err == nil; i++ {
			if part.Deleted.Len() > 0 && stop() { // without deleted docs a word takes one look
				return 0, nil, ErrStopped
			}
			n, err = part.docFreq(words[i], stop)
			holders[i] += n
		}
		if err != nil {
			return 0, nil, err
		}
	}
	return length, holders, nil
}
