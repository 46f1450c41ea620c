package index

import (
	"encoding/binary"
	"maps"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/summary"
)

// A sketch is made in two steps: a survey takes every doc, and then a sketcher takes every term.

// Sketch returns an encoded Sketch, which covers deleted docs too. It reads every row and every posting.
func (s *Segment) Sketch(stop func() bool) (encoded []byte, err error) {
	defer guard(&err, trapFaults())
	r, poll, v := s.scanner(), poller{stop: stop}, newSurvey(s.Len())
	var next row
	for doc := uint32(0); doc < s.layout.Docs && !poll.step(); doc++ {
		next = r.row(next.shape, doc)
		v.addDoc(doc, &next, new(envelopeOf(&next)))
	}
	k := v.sketcher()
	var c cursor
	for terms := r.termsFrom(0, nil); s.hasTerms() && terms.next() && !poll.spend(int(terms.list.docs)); k.endTerm(terms.term) {
		for c.reset(r, terms.list); c.load(0); {
			k.addDocs(c.docs[:c.n])
		}
	}
	return k.encode(s.hasTerms()), poll.err
}

// survey gathers the zones of a segment.
type survey struct {
	mostListed int
	byCell     map[uint64]*surveyed
	last       *surveyed // docs come mostly in order of place
	lastCell   uint64
}

// surveyed is a zone while its sketch is made.
type surveyed struct {
	zone
	docs []uint32 // all of them, or else more than can be listed
}

func newSurvey(docs int) *survey {
	return &survey{mostListed: docs/listedShare + leafDocs, byCell: map[uint64]*surveyed{}}
}

// addDoc takes a doc with its row and that row's envelope.
func (v *survey) addDoc(doc uint32, r *row, e *envelope) {
	const speckBit = 1 << (2 * districtBits)
	box := geo.Nowhere
	if len(r.shape) > 0 {
		box = e.box
	}
	v.add(PlaceOfBox(box, r.sort).Cell%(1<<eraShift)&^speckBit>>(2*zoneBits), e, doc)
}

func (v *survey) add(cell uint64, e *envelope, docs ...uint32) {
	if v.last == nil || cell != v.lastCell {
		if v.last, v.lastCell = v.byCell[cell], cell; v.last == nil {
			v.last = new(surveyed)
			v.byCell[cell] = v.last
		}
	}
	if v.last.add(e); len(v.last.docs) <= v.mostListed {
		v.last.docs = append(v.last.docs, docs...)
	}
}

// sketcher ends the survey.
func (v *survey) sketcher() *sketcher {
	for len(v.byCell) > mostZones {
		finer := v.byCell
		v.byCell, v.last = map[uint64]*surveyed{}, nil
		for cell, z := range finer {
			v.add(cell>>1, &z.envelope, z.docs...)
		}
	}
	k := new(sketcher)
	for _, cell := range slices.Sorted(maps.Keys(v.byCell)) {
		k.zones = append(k.zones, v.byCell[cell])
	}
	k.zoneOf = listZones(k.zones, v.mostListed)
	for _, doc := range slices.Sorted(maps.Keys(k.zoneOf)) {
		k.listed.add(doc)
	}
	return k
}

// listZones marks the zones with the fewest docs as listed, up to so many docs, and returns the zone of each of those.
func listZones(zones []*surveyed, room int) map[uint32]int {
	for _, z := range slices.SortedStableFunc(slices.Values(zones), func(a, b *surveyed) int { return len(a.docs) - len(b.docs) }) {
		room -= len(z.docs)
		z.listed = room >= 0
	}
	zoneOf := map[uint32]int{}
	for i, z := range zones {
		for n := 0; z.listed && n < len(z.docs); n++ {
			zoneOf[z.docs[n]] = i
		}
	}
	return zoneOf
}

// sketcher gathers the key of each term in the whole segment, and in each listed zone that has it.
type sketcher struct {
	zones  []*surveyed
	listed docSet
	zoneOf map[uint32]int // of the listed docs
	found  []int          // the listed zones of the term in hand
	keys   []struct{ hash, high uint32 }
}

// addDocs takes some docs of the term in hand.
func (k *sketcher) addDocs(docs []uint32) {
	listed := k.listed
	for _, doc := range docs {
		if listed.has(doc) {
			k.found = append(k.found, k.zoneOf[doc])
		}
	}
}

func (k *sketcher) endTerm(term []byte) {
	k.found = append(k.found, anyZone)
	slices.Sort(k.found)
	whole := keyOf(term)
	for _, zone := range slices.Compact(k.found) {
		key := whole.in(zone)
		k.keys = append(roomy(k.keys), struct{ hash, high uint32 }{key.hash, key.high})
	}
	k.found = k.found[:0]
}

// encode returns the sketch. Without terms, it has no filter.
func (k *sketcher) encode(hasTerms bool) []byte {
	var filter idFilter
	if hasTerms {
		filter = emptyIDFilter(len(k.keys), termsPerBlock)
		for _, key := range k.keys {
			filter.add(Key{hash: key.hash, high: key.high})
		}
	}
	encoded := binary.AppendUvarint(le.AppendUint64(nil, summary.KeysVersion), uint64(len(k.zones)))
	for _, z := range k.zones {
		encoded = wire.AppendBool(z.append(encoded), z.listed)
	}
	return wire.AppendBytes(encoded, []byte(filter))
}
