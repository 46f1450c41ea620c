package index

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/summary"
)

// Sketch rules a segment out far more often than its Bounds, for about half a byte a doc. It has a filter of the segment's
// terms, and an envelope for each zone: the docs of one size in one square of the map.
//
// Most segments have a few misplaced docs far from the others, or one as wide as an ocean, and would be needed by every
// search of those places. So the zones with the fewest docs are listed: the filter also says which terms each has.
//
//	| summary.SectionVersion u64 | zones uvarint | (envelope, listed u8) ... | length, filter |
type Sketch struct {
	zones  []zone     // in the order of the curve
	groups []envelope // of each zonesPerGroup
	terms  idFilter   // empty if the segment's terms are stale
}

type zone struct {
	envelope
	listed bool
}

const (
	// A zone's square is 2^zoneBits cells a side, which is 0.18 by 0.09 degrees, or wider if there would be over mostZones.
	zoneBits, mostZones = 5, 4096
	zonesPerGroup       = 16
	// The listed zones have up to one doc in listedShare.
	listedShare = 512
)

// Size returns about how many bytes of memory k takes.
func (k *Sketch) Size() int { return len(k.terms) + 3*envelopeBytes*len(k.zones) }

// MayMatch is as for Bounds, but also goes by the query's words and tags.
func (k *Sketch) MayMatch(q query.Parts) (sorts record.Span, ok bool) {
	region := cmp.Or(q.Within, q.Intersects)
	if region == nil {
		return record.AllTime, k.mayMeetAll(q.Rest, anyZone)
	}
	box := region.Bounds()
	near := func(e *envelope) bool {
		return e.traits&hasShape != 0 && box.Intersects(e.box) && q.Span.Overlaps(e.spans)
	}
	for g := range k.groups {
		if !near(&k.groups[g]) {
			continue
		}
		for i := g * zonesPerGroup; i < min((g+1)*zonesPerGroup, len(k.zones)); i++ {
			switch z := &k.zones[i]; {
			case !near(&z.envelope) || ok && sorts.Contains(z.sorts) || z.listed && !k.mayMeetAll(q.Rest, i):
			case ok:
				sorts = sorts.Union(z.sorts)
			case region.Relate(z.box) != geo.Outside:
				sorts, ok = z.sorts, true
			}
		}
	}
	return sorts, ok && k.mayMeetAll(q.Rest, anyZone)
}

// Warm prefetches what MayMatch will read first.
func (k *Sketch) Warm(q query.Parts) {
	const warmGroups = 8
	if q.Within == nil && q.Intersects == nil {
		k.warmWords(q.Rest)
		return
	}
	for g := range min(len(k.groups), warmGroups) {
		cpu.PrefetchAt(&k.groups[g])
	}
}

func (k *Sketch) warmWords(conditions []*query.Query) {
	const few = 2
	for _, q := range conditions[:min(len(conditions), few, len(k.terms))] {
		k.warmWords(q.Kids)
		for i := 0; i < min(len(q.Words), few) && q.Op != query.Prefix; i++ {
			cpu.PrefetchAt(&k.terms[k.terms.blockOf(NewKey(q.Words[i]).in(anyZone))*cacheLine])
		}
	}
}

// anyZone stands for the whole segment, in place of a zone's number.
const anyZone = -1

// in returns the key under which a sketch's filter has a term of a zone.
func (term Key) in(zone int) Key {
	hash := (uint64(term.high)<<32 | uint64(term.hash)) + uint64(zone+1)*mixer
	return Key{hash: uint32(hash), high: uint32(hash >> 32)}
}

func (k *Sketch) mayMeetAll(conditions []*query.Query, zone int) bool {
	return len(k.terms) == 0 || !slices.ContainsFunc(conditions, func(q *query.Query) bool { return !k.mayMeet(q, zone) })
}

// mayMeet is false only if no doc of a listed zone meets a condition.
func (k *Sketch) mayMeet(q *query.Query, zone int) bool {
	mayHave := func(term string) bool {
		key := NewKey(term).in(zone)
		has, _ := scanBlock(k.terms.block(k.terms.blockOf(key)), 0, key.picks())
		return has
	}
	switch q.Op {
	case query.Word, query.Phrase:
		return !slices.ContainsFunc(q.Words, func(word string) bool { return !mayHave(word) && !words.HasRadicalForm(word) })
	case query.Tags:
		return slices.ContainsFunc(q.Words, mayHave)
	case query.And, query.Sequence, query.Pattern:
		return k.mayMeetAll(q.Kids, zone)
	case query.Or:
		return slices.ContainsFunc(q.Kids, func(kid *query.Query) bool { return k.mayMeet(kid, zone) })
	default:
		return true
	}
}

// ParseSketch reads what Segment.Sketch returned, and keeps those bytes. It refuses the sketch of a release that reads words otherwise.
func ParseSketch(encoded []byte) (*Sketch, error) {
	k, r := new(Sketch), wire.NewReader(encoded)
	if r.Uint64() != summary.SectionVersion {
		r.Fail()
	}
	k.zones = make([]zone, r.Count(envelopeBytes+1))
	k.groups = make([]envelope, (len(k.zones)+zonesPerGroup-1)/zonesPerGroup)
	for i := 0; i < len(k.zones) && r.Err() == nil; i++ {
		k.zones[i].read((*[envelopeBytes]byte)(r.Take(envelopeBytes)))
		k.zones[i].listed = r.Bool()
		k.groups[i/zonesPerGroup].add(&k.zones[i].envelope)
	}
	if k.terms = r.Bytes(); len(k.terms)%cacheLine != 0 {
		r.Fail()
	}
	return k, r.Done()
}

// Sketch returns an encoded Sketch, which covers deleted docs too. It reads every row and every posting.
func (s *Segment) Sketch(stop func() bool) (encoded []byte, err error) {
	defer guard(&err, trapFaults())
	r, poll := s.scanner(), poller{stop: stop}
	zones := r.surveyZones(&poll)
	var filter idFilter
	if !s.staleTerms {
		keys := r.termKeys(listZones(zones, r.mostListed()), &poll)
		filter = emptyIDFilter(len(keys))
		for _, key := range keys {
			filter.add(key)
		}
	}
	encoded = binary.AppendUvarint(le.AppendUint64(nil, summary.SectionVersion), uint64(len(zones)))
	for _, z := range zones {
		encoded = wire.AppendBool(z.append(encoded), z.listed)
	}
	return wire.AppendBytes(encoded, []byte(filter)), poll.err
}

// surveyed is a zone while its sketch is made.
type surveyed struct {
	zone
	docs []uint32 // all of them, or else more than can be listed
}

func (s *reader) mostListed() int { return s.Len()/listedShare + leafDocs }

// surveyZones returns the segment's zones, of which none is listed yet.
func (s *reader) surveyZones(poll *poller) (zones []*surveyed) {
	const speckBit = 1 << (2 * districtBits)
	byCell := map[uint64]*surveyed{}
	add := func(cell uint64, e *envelope, docs ...uint32) {
		z := byCell[cell]
		if z == nil {
			z = new(surveyed)
			byCell[cell] = z
		}
		if z.add(e); len(z.docs) <= s.mostListed() {
			z.docs = append(z.docs, docs...)
		}
	}
	var r row
	for doc := uint32(0); doc < s.layout.Docs && !poll.step(); doc++ {
		r = s.row(r.shape, doc)
		e := envelopeOf(&r)
		add(PlaceOf(r.shape, r.sort).Cell%(1<<eraShift)&^speckBit>>(2*zoneBits), &e, doc)
	}
	for len(byCell) > mostZones {
		finer := byCell
		byCell = map[uint64]*surveyed{}
		for cell, z := range finer {
			add(cell>>1, &z.envelope, z.docs...)
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(byCell)) {
		zones = append(zones, byCell[cell])
	}
	return zones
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

// termKeys returns the key of each term in the whole segment, and in each listed zone that has it.
func (s *reader) termKeys(zoneOf map[uint32]int, poll *poller) (keys []Key) {
	var listed docSet
	for _, doc := range slices.Sorted(maps.Keys(zoneOf)) {
		listed.add(doc)
	}
	var c cursor
	var zones []int
	for terms := s.termsFrom(0, nil); terms.next() && !poll.spend(int(terms.list.docs)); {
		zones = append(zones[:0], anyZone)
		for c.reset(s, terms.list); c.load(0); {
			for _, doc := range c.docs[:c.n] {
				if listed.has(doc) {
					zones = append(zones, zoneOf[doc])
				}
			}
		}
		slices.Sort(zones)
		for _, zone := range slices.Compact(zones) {
			keys = append(keys, keyOf(terms.term).in(zone))
		}
	}
	return keys
}
