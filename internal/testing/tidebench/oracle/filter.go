package oracle

import (
	"slices"
	"strings"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// filtered says whether a filter is TRUE of a record, and whether it is FALSE. If it is neither, it is NULL.
func filtered(f *mix.Filter, r *corpus.Record) (holds, fails truth) {
	switch f.Op {
	case "NOT":
		fails, holds = filtered(f.Kids[0], r)
		return holds, fails
	case "AND", "OR":
		a, notA := filtered(f.Kids[0], r)
		b, notB := filtered(f.Kids[1], r)
		if f.Op == "OR" {
			return max(a, b), min(notA, notB)
		}
		return min(a, b), max(notA, notB)
	case mix.HasInstrument:
		if r.Instruments == 0 {
			return no, no
		}
		holds = yes * truth(r.Instruments>>f.Values[0]&1)
		return holds, yes - holds
	case "S_INTERSECTS":
		if len(r.Footprint.Parts) == 0 {
			return no, no
		}
		for _, part := range r.Footprint.Parts {
			touches, _ := relate(part, f.Box)
			holds = max(holds, touches)
		}
		return holds, yes - holds
	}
	switch v := f.Reading(r); {
	case v == corpus.Absent && f.Op != "IS NULL":
		return no, no
	case compares(f, v):
		return yes, no
	}
	return no, yes
}

func compares(f *mix.Filter, v int64) bool {
	switch f.Op {
	case "IS NULL":
		return v == corpus.Absent
	case "<>":
		return v != f.Values[0]
	case "<":
		return v < f.Values[0]
	case "<=":
		return v <= f.Values[0]
	case ">":
		return v > f.Values[0]
	case ">=":
		return v >= f.Values[0]
	case "BETWEEN":
		return f.Values[0] <= v && v <= f.Values[1]
	case mix.SameFolded:
		return strings.EqualFold(corpus.Kinds[v], corpus.Kinds[f.Values[0]])
	case mix.SameEnd:
		sought := corpus.Kinds[f.Values[0]]
		return strings.HasSuffix(corpus.Kinds[v], sought[len(sought)-3:])
	}
	return slices.Contains(f.Values, v)
}
