package index

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
)

// postingSorter merges the postings of one term after another, whatever became of their order.
type postingSorter struct {
	read, sorted termPostings // the docs of read are new ones, or Dropped
	// Each of these has a new doc in its high half, and where its positions start in its low one.
	postings, spare []uint64
	next            [1 << widestDigit]uint32
}

const widestDigit = docBits / 2

func (s *postingSorter) merge(builders []*builder, holders []*input, poll *poller) {
	term, read := holders[0].terms.term, &s.read
	read.docs, read.positions = read.docs[:0], read.positions[:0]
	for _, in := range holders {
		c := &in.postings
		for c.reset(in.reader, in.terms.list); c.load(in.first) && c.docs[0] < in.end; {
			if !in.renumber(c.docs[:c.n]) {
				continue
			}
			if read.docs = append(read.docs, in.newDocs[:c.n]...); !isTag(term) {
				read.positions = append(read.positions, c.blockPositions()...)
			}
		}
	}
	poll.spend(len(read.docs) / leafDocs)
	add := func(b *builder, p *termPostings) {
		b.terms.addTerm(term, p)
		poll.err = cmp.Or(poll.err, b.out.err)
	}
	switch {
	case uint64(len(read.positions)) > maxListBytes:
		poll.err = fmt.Errorf("%w: the positions of one term would take more than 4 GiB", ErrTooLarge)
	case len(read.docs) == 0:
	case read.docs[len(read.docs)-1] < MaxDocs && slices.IsSorted(read.docs):
		add(builders[0], read)
	default:
		s.pair()
		s.sort()
		for rest := s.postings; len(rest) > 0; rest = rest[len(s.sorted.docs):] {
			const pieceShift = 32 + docBits
			piece := rest[0] >> pieceShift
			n, _ := slices.BinarySearch(rest, (piece+1)<<pieceShift)
			s.gather(rest[:n])
			add(builders[piece], &s.sorted)
		}
	}
}

// pair sets postings to those that were read and not dropped.
func (s *postingSorter) pair() {
	postings, positions := slices.Grow(s.postings[:0], len(s.read.docs))[:len(s.read.docs)], s.read.positions
	n, at := 0, 0
	for _, doc := range s.read.docs {
		postings[n] = uint64(doc)<<32 | uint64(at)
		if n += int(bit(doc != Dropped)); len(positions) > 0 {
			at += positionsLen(positions[at:])
		}
	}
	s.postings = postings[:n]
}

// gather sets sorted to the postings of one piece.
func (s *postingSorter) gather(postings []uint64) {
	docs, positions := s.sorted.docs[:0], s.sorted.positions[:0]
	for _, p := range postings {
		docs = append(docs, uint32(p>>32)%MaxDocs)
	}
	for i := 0; i < len(postings) && len(s.read.positions) > 0; i++ {
		own := s.read.positions[uint32(postings[i]):]
		if n := positionsLen(own); n <= 8 && len(own) >= 8 {
			positions = le.AppendUint64(positions, le.Uint64(own))[:len(positions)+n]
		} else {
			positions = append(positions, own[:n]...)
		}
	}
	s.sorted = termPostings{docs, positions}
}

// sort is a radix sort by doc, whose digits have about as many values as there are postings.
func (s *postingSorter) sort() {
	const few = 24
	if len(s.postings) < few {
		slices.Sort(s.postings)
		return
	}
	var differ uint64
	for _, p := range s.postings {
		differ |= p ^ s.postings[0]
	}
	width, digit := bits.Len64(differ>>32), min(bits.Len(uint(len(s.postings)))+1, widestDigit)
	passes := (width + digit - 1) / digit
	digit = (width + passes - 1) / passes
	from, to, next := s.postings, slices.Grow(s.spare[:0], len(s.postings))[:len(s.postings)], &s.next
	for pass := range passes {
		shift, mask := uint(32+pass*digit)%64, (uint64(1)<<digit-1)%uint64(len(next))
		clear(next[:mask+1])
		for _, p := range from {
			next[p>>shift&mask]++
		}
		start := uint32(0)
		for value, n := range next[:mask+1] {
			next[value], start = start, start+n
		}
		for _, p := range from {
			at := &next[p>>shift&mask]
			to[*at] = p
			*at++
		}
		from, to = to, from
	}
	s.postings, s.spare = from, to
}
