package oracle

import (
	"bytes"
	"slices"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// A truth is ordered, so that min is "and" and max is "or".
type truth uint8

const (
	no truth = iota
	// unsure is a footprint within 3 cm of the area's outline, where the rounding of degrees decides.
	unsure
	yes
)

// matches says whether a record of the archive meets the query.
func matches(q *mix.Query, archive *corpus.Archive, r *corpus.Record) truth {
	found := matchesUnfiltered(q, archive, r)
	if found == no || q.Filter == nil {
		return found
	}
	holds, _ := filtered(q.Filter, r)
	return min(found, holds)
}

func matchesUnfiltered(q *mix.Query, archive *corpus.Archive, r *corpus.Record) truth {
	switch {
	case r.End < q.From || r.Start > q.To,
		q.Instruments != 0 && q.Instruments&r.Instruments == 0,
		q.Keyword != 0 && !slices.Contains(r.Words[r.Keywords:], q.Keyword),
		q.IDs != nil && !slices.Contains(q.IDs, archive.ID(r.Index)),
		!hasWords(q, r):
		return no
	case q.Area == nil:
		return yes
	case len(r.Footprint.Parts) == 0:
		return no
	}
	all, some := yes, no
	for _, part := range r.Footprint.Parts {
		touches, within := relate(part, q.Area)
		all, some = min(all, within), max(some, touches)
	}
	if q.Within {
		return all
	}
	return some
}

func hasWords(q *mix.Query, r *corpus.Record) bool {
	if q.Prefix != "" && !slices.ContainsFunc(r.Words, func(w corpus.Word) bool { return bytes.HasPrefix(w.Append(nil), []byte(q.Prefix)) }) {
		return false
	}
	has := func(w corpus.Word) bool { return slices.Contains(r.Words, w) }
	if q.AnyOf != nil && !slices.ContainsFunc(q.AnyOf, has) || slices.ContainsFunc(q.NoneOf, has) {
		return false
	}
	if q.Phrase { // of two words or more, which no keyword has
		return hasPhrase(r.Words[:r.Description], q.Words) || hasPhrase(r.Words[r.Description:r.Keywords], q.Words)
	}
	for _, word := range q.Words {
		if !has(word) {
			return false
		}
	}
	return true
}

func hasPhrase(field, phrase []corpus.Word) bool {
	for ; len(field) >= len(phrase); field = field[1:] {
		if slices.Equal(field[:len(phrase)], phrase) {
			return true
		}
	}
	return false
}

// relate says whether a part touches an area without holes, and whether it lies within it.
func relate(part corpus.Part, area corpus.Ring) (touches, within truth) {
	switch max(crosses(part.Points, area), crosses(part.Hole, area)) {
	case yes:
		return yes, no
	case unsure:
		return unsure, unsure
	default: // the outlines are apart, so one vertex speaks for all
	}
	if area.Holds(part.Points[0]) {
		return yes, yes
	}
	if part.Kind == corpus.Patch && corpus.Ring(part.Points).Holds(area[0]) && (part.Hole == nil || !part.Hole.Holds(area[0])) {
		return yes, no
	}
	return no, no
}

// crosses says whether a line passes through the ring's outline. A single point is a line of no length.
func crosses(line []corpus.Point, ring corpus.Ring) truth {
	if len(line) == 0 {
		return no
	}
	box, result := corpus.Bounds(line), no
	for i := range len(ring) - 1 {
		c, d := ring[i], ring[i+1]
		if !box.Meets(corpus.Bounds(ring[i : i+2])) {
			continue
		}
		for j := range max(1, len(line)-1) {
			a, b := line[j], line[min(j+1, len(line)-1)]
			switch max(side(a, b, c)*side(a, b, d), side(c, d, a)*side(c, d, b)) {
			case -1:
				return yes
			case 0:
				result = unsure
			}
		}
	}
	return result
}

// side is 1 when p is left of the line through a and b, -1 when right, and 0 within a quarter of a unit.
func side(a, b, p corpus.Point) int {
	turn, length := corpus.Turn(a, b, p), max(int64(a.X-b.X), int64(b.X-a.X), int64(a.Y-b.Y), int64(b.Y-a.Y))
	switch {
	case 4*turn > length:
		return 1
	case 4*turn < -length:
		return -1
	}
	return 0
}
