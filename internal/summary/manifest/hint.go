package manifest

import (
	"encoding/binary"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// A hint is a keeper's word for what a proof would show, in a fiftieth of the bytes and with no path to read or check.
// It never enters a Judgement. A planner goes by hints to choose whom to ask, and which proofs to buy.
//
//	tagHints:  1 if no proof is wanted, or 0 if those that rule out are | a byte for each neighbour that the key must have
//	hint:      latest | vague, unless that is the same. Each is 0 for never, or else 1 more than its seconds in zigzag
//
// The field applies to the probe that follows it. A hint takes the place of the proof of a claim that is NotUnderFloor.
// A keeper of release 0.5.0 skips the field, and proves every claim.
const tagHints = 6*wire.Field | wire.Blob

// Hinting says for which claims a hint will do.
type Hinting uint8

// The choices.
const (
	NoHints     Hinting = iota
	HintsIfHeld         // for those whose key a match may have
	OnlyHints
)

// Hint is one about a key of a pruner.
type Hint struct {
	tier.Hint
	Key int
}

// Absent returns the hint that no match has a key.
func Absent(key int) Hint { return Hint{tier.Hint{Latest: entry.Never, Vague: entry.Never}, key} }

func (p *Pruner) appendHinting(dst []byte, key int, h Hinting) []byte {
	if h == NoHints {
		return dst
	}
	return wire.AppendNested(dst, tagHints, func(dst []byte) []byte {
		dst = append(dst, byte(h-HintsIfHeld))
		for bit := range p.neighbours[key].All() {
			dst = append(dst, byte(bit))
		}
		return dst
	})
}

func readHinting(field []byte) (h Hinting, beside entry.Neighbours) {
	if len(field) == 0 {
		return NoHints, beside
	}
	for _, bit := range field[1:] {
		beside.Add(entry.Neighbour(bit))
	}
	return HintsIfHeld + Hinting(field[0]&1), beside
}

// The seconds of a hint are kept within those of any record.
var firstSecond, lastSecond = entry.Floor(record.MinTime), entry.Ceiling(record.MaxTime)

func appendHint(dst []byte, h tier.Hint) []byte {
	if dst = appendSecond(dst, h.Latest); h.Vague != h.Latest {
		dst = appendSecond(dst, h.Vague)
	}
	return dst
}

func appendSecond(dst []byte, s int64) []byte {
	if s == entry.Never {
		return append(dst, 0)
	}
	s = min(max(s, firstSecond), lastSecond)
	return binary.AppendUvarint(dst, uint64(s<<1^s>>63)+1)
}

// readHint ignores what a later release adds.
func readHint(r *wire.Reader) (h tier.Hint, ok bool) {
	h.Latest = readSecond(r)
	if h.Vague = h.Latest; r.Len() > 0 {
		h.Vague = min(readSecond(r), h.Latest)
	}
	return h, r.Err() == nil
}

func readSecond(r *wire.Reader) int64 {
	n := r.Uvarint()
	if n == 0 {
		return entry.Never
	}
	return min(max(int64((n-1)>>1)^-int64((n-1)&1), firstSecond), lastSecond)
}

// NoMatch is the forecast for an archive that proofs should rule out.
const NoMatch = math.MinInt64

// Forecast returns the bound that the proofs of some hinted keys should give a judgement, in a search for the newest.
// It supposes that the records of two words are different ones, wherever those are told apart. That is seldom wrong.
func (p *Pruner) Forecast(j *Judgement, hints []Hint) int64 {
	var room [4]Hint
	hints = j.appendSighted(append(room[:0], hints...))
	meeting := p.meeting(hints)
	if meeting&(meeting-1) == 0 {
		return p.forecast(j, hints, 0)
	}
	bound := int64(NoMatch)
	for key := range meeting.All() { // a record of this key, at a time when all others are vague
		bound = max(bound, p.forecast(j, hints, meeting&^(1<<key)))
	}
	return bound
}

// appendSighted appends the gist of the proofs that j keeps.
func (j *Judgement) appendSighted(hints []Hint) []Hint {
	for key := range j.sighted.All() {
		h := Absent(key)
		for _, s := range j.sightings {
			switch loose, _ := s.spans.split(); {
			case int(s.key) != key:
			case len(s.spans) == 0:
				h.Latest, h.Vague = max(h.Latest, s.latest), max(h.Vague, s.latest)
			default:
				h.Latest, h.Vague = max(h.Latest, s.spans.latest(s.latest)), max(h.Vague, loose.latest(s.latest))
			}
		}
		hints = append(hints, h)
	}
	return hints
}

// meeting returns those of some hints' keys whose spans are compared with each other's.
func (p *Pruner) meeting(hints []Hint) (keys KeySet) {
	for _, h := range hints {
		if h.Key < timedKeys && p.meets(h.Key) {
			keys |= 1 << h.Key
		}
	}
	return keys
}

// forecast takes each key by itself, and the vague ones only up to when they are.
func (p *Pruner) forecast(j *Judgement, hints []Hint, vague KeySet) int64 {
	var sightings [timedKeys]sighting
	t := inTier{Pruner: p, lacks: j.Lacks}
	for _, h := range hints {
		at := h.Latest
		if vague&(1<<h.Key) != 0 {
			at = h.Vague
		}
		if at == entry.Never {
			t.lacks |= 1 << h.Key
		} else if h.Key < timedKeys {
			sightings[h.Key].latest, t.of[h.Key] = at, &sightings[h.Key]
		}
	}
	bound := int64(NoMatch)
	if sort := p.need.latest(&t, lastSecond); sort != entry.Never {
		bound = query.Newest.Rank(record.Time(sort) * second)
	}
	if j.open != never {
		bound = max(bound, query.Newest.Rank(j.open))
	}
	if j.joined {
		bound = max(bound, j.joinedBound)
	}
	return min(bound, j.Bound())
}

// MustMeet reports whether a Forecast, or a bound under a floor, can be proved only by comparing the records of several keys.
func (p *Pruner) MustMeet(j *Judgement, hints []Hint, floor int64) bool {
	return p.forecast(j, hints, 0) > p.aim(j, hints, floor)
}

// aim returns the highest bound that is of use.
func (p *Pruner) aim(j *Judgement, hints []Hint, floor int64) int64 {
	return max(p.Forecast(j, hints), max(floor, NoMatch+1)-1)
}

// Decisive returns few hinted keys whose proofs should together bring a judgement's bound down to its Forecast, or under a floor.
// It does without those that it can, in the order given.
func (p *Pruner) Decisive(j *Judgement, hints []Hint, floor int64, order []int) (keys KeySet) {
	for _, h := range hints {
		keys |= 1 << h.Key
	}
	aim := p.aim(j, hints, floor)
	var room [4]Hint
	for _, key := range order {
		rest := room[:0]
		for _, h := range hints {
			if h.Key != key && keys&(1<<h.Key) != 0 {
				rest = append(rest, h)
			}
		}
		if len(rest) > 0 && p.Forecast(j, rest) <= aim {
			keys &^= 1 << key
		}
	}
	return keys
}
