package index

import (
	"cmp"
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// Sketch rules a segment out far more often than its Bounds, for about half a byte a doc. It has a filter of the segment's
// terms, and an envelope for each zone: the docs of one size in one square of the map.
//
// Most segments have a few misplaced docs far from the others, or one as wide as an ocean, and would be needed by every
// search of those places. So the zones with the fewest docs are listed: the filter also says which terms each has.
//
//	| summary.KeysVersion u64 | zones uvarint | (envelope, listed u8) ... | length, filter |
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
		return !slices.ContainsFunc(q.Words, func(word string) bool { return !mayHave(word) })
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
	if r.Uint64() != summary.KeysVersion {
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
