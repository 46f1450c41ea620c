package index

import (
	"cmp"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// A book is trained on a sample of at most this many records and bytes.
	sampleDocs  = 16 << 10
	sampleBytes = 8 << 20
	// A book trained for fewer than youngDocs records is not reused for a segment of retrainGrowth times as many.
	youngDocs, retrainGrowth = sampleDocs / 2, 4
	// LeastPackedDocs is the fewest records for which a book packs bodies. Symbols are slower to read, above all in a small
	// archive, whose decoder is seldom in the CPU's cache.
	LeastPackedDocs = 1 << 17
	// trialDocs is how many records show how well a book suits a segment.
	trialDocs = 31
	// At most passageDocs bodies become passages, and at most about one in passageShare of a segment's.
	passageDocs, passageShare = 64, 128
)

// packedDocs is LeastPackedDocs. With 0, which tests set, all bodies are packed.
var packedDocs = LeastPackedDocs

// bookInfo describes a phrase book.
type bookInfo struct {
	Phrases  uint32
	Passages uint32 // bytes
	Docs     uint32 // in the segment for which it was trained
	Cost     uint32 // coder.cost for that segment
	Hash     uint64
}

// bodies gives access to the bodies of a segment that is about to be written.
type bodies struct {
	docs  int
	isRun bool // as in Output
	// at returns the i'th, which is valid until the next call.
	at func(i int) (body []byte, f *facts)
}

// served returns how many docs a book for b is trained for.
func (b bodies) served() int {
	if b.isRun {
		return max(b.docs, packedDocs)
	}
	return b.docs
}

// HasFinalBook reports whether the segment's phrase book was trained for a large archive. No growth makes a merge replace it.
func (s *Segment) HasFinalBook() bool {
	return s.layout.packed() && s.layout.BookInfo.Docs >= LeastPackedDocs
}

// BookHash is the same for segments that share a phrase book, whose bodies a merge copies as they are.
func (s *Segment) BookHash() uint64 { return s.layout.BookInfo.Hash }

// sample yields at most n bodies, evenly spread, with their facts.
func (b bodies) sample(n int) iter.Seq2[[]byte, *facts] {
	return func(yield func([]byte, *facts) bool) {
		n, size := min(n, b.docs), 0
		for i := 0; i < n && size < sampleBytes; i++ {
			// A prime step visits all in a scattered order, so a sample cut short is still spread.
			body, f := b.at((2*(i*104729%n) + 1) * b.docs / (2 * n))
			if size += len(body); !yield(body, f) {
				return
			}
		}
	}
}

// cost returns how many bytes the coder writes for each 1,024 bytes of a sample of b.
func (c *coder) cost(b bodies) uint32 {
	var ids []byte
	w, plain, coded := bodyWriter{symbolWriter: symbolWriter{coder: c}}, 1, 0
	for body, f := range b.sample(trialDocs) {
		ids, coded, plain = c.ids.append(ids, f.id), coded+len(w.encode(body, f)), plain+len(body)
	}
	return uint32((len(ids) + coded) * 1024 / plain)
}

// lend returns the coder of s if its book suits b, and otherwise nil. A damaged book also gives nil and no error, since
// damage to an old segment must not stop new writes.
func (s *Segment) lend(b bodies) *coder {
	info := s.layout.BookInfo
	if info.Docs < youngDocs && b.docs >= retrainGrowth*int(info.Docs) ||
		!s.layout.packed() || int(info.Docs) < packedDocs && b.served() >= packedDocs {
		return nil
	}
	if c := s.coder(); c != nil && (b.isRun || c.cost(b) <= info.Cost*3/2) {
		return c
	}
	return nil
}

// coder returns the coder for the segment's book, or nil if the book is damaged.
func (s *Segment) coder() *coder {
	var err error
	defer guard(&err, trapFaults())
	if s.lent.Load() == nil {
		s.lent.Store(newCoder(s.sharedBook(), s.layout.BookInfo))
	}
	return s.lent.Load()
}

// train makes a book for b.
func train(b bodies) (*coder, bookInfo) {
	c, info := trainPhrases(b)
	with := func(packs bool) (*coder, bookInfo) {
		book, info := c.withTables(b, int(info.Passages), packs), info
		next := newCoder(book, info)
		info.Hash, info.Cost = xxh3.Hash(book), next.cost(b)
		return next, info
	}
	// Symbols are slower to read than bytes, so they must save a quarter.
	plain, plainInfo := with(false)
	if b.served() >= packedDocs {
		if c, info := with(true); info.Cost < plainInfo.Cost*3/4 || packedDocs == 0 {
			return c, info
		}
	}
	return plain, plainInfo
}

// trainPhrases makes a book that is not packed, with passages only if they save a fifth: they make coding slower.
func trainPhrases(b bodies) (*coder, bookInfo) {
	c, info := trainWith(b, nil)
	var text []byte
	chosen := min(passageDocs, b.docs/passageShare+1)
	if chosen == trialDocs { // the trial would be of the passages themselves, and no later segment would seem to suit the book
		chosen++
	}
	for body := range b.sample(chosen) {
		text = append(text, body[:min(len(body), maxPassages-len(text))]...)
	}
	trial := *c
	if trial.passages = indexPassages(text); b.docs > 1 && trial.cost(b) < info.Cost*4/5 {
		return trainWith(b, text)
	}
	return c, info
}

func trainWith(b bodies, passages []byte) (*coder, bookInfo) {
	var phrases lexicon
	var counts []uint32
	from := indexPassages(passages)
	for body, f := range b.sample(sampleDocs) {
		for p := range pieces(body, f, true, from) {
			if p.kind == phrasePiece && p.n <= maxPhrase {
				i := phrases.intern(keyOf(body[p.at:][:p.n]))
				if int(i) == len(counts) {
					counts = append(counts, 0)
				}
				counts[i]++
			}
		}
	}
	kept := commonest(counts, maxPhrases-factKinds)
	book := append(bookOf(&phrases, kept), passages...)
	info := bookInfo{Phrases: uint32(factKinds + len(kept)), Passages: uint32(len(passages)), Docs: uint32(b.served()), Hash: xxh3.Hash(book)}
	c := newCoder(book, info)
	info.Cost = c.cost(b)
	return c, info
}

// withTables returns the coder's book, which ends with that many bytes of passages, as a packed one that suits b.
func (c *coder) withTables(b bodies, passages int, packs bool) book {
	counts, at := new(frequencies), len(c.book)-passages
	counter := bodyWriter{symbolWriter: symbolWriter{coder: c, counts: counts}}
	packed := appendIDSpelling(slices.Clone(c.book[:at]), func(yield func([]byte) bool) {
		for body, f := range b.sample(sampleDocs / 2) {
			if packs {
				counter.encode(body, f)
			}
			yield(slices.Clone(f.id))
		}
	})
	packed[0] = byte(bit(packs)*packedBodies | packedIDs)
	le.PutUint32(packed[4:], uint32(at))
	if packs {
		packed = counts.appendCodes(packed)
	}
	return append(packed, c.book[at:]...)
}

// commonest returns the numbers of up to so many phrases or terms that recur, those in most use first. In a book, those
// have the short codes and share cache lines.
func commonest(counts []uint32, most int) (kept []uint32) {
	for phrase, count := range counts {
		if count > 1 {
			kept = append(kept, uint32(phrase))
		}
	}
	slices.SortFunc(kept, func(a, b uint32) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	return kept[:min(len(kept), most)]
}

func bookOf(phrases *lexicon, kept []uint32) book {
	b := make(book, (factKinds+len(kept))*slotBytes)
	for i, phrase := range kept {
		text, at := phrases.text(phrase), (factKinds+i)*slotBytes
		b[at+slotBytes-1] = byte(len(text))
		if len(text) < slotBytes {
			copy(b[at:], text)
		} else {
			le.PutUint32(b[at:], uint32(len(b)))
			b = append(b, text...)
		}
	}
	return b
}
