package field

import (
	"cmp"
	"slices"

	"tidewater/experiments/format/tier"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
)

// AreaOf returns a search's area, or nil.
func AreaOf(q *mix.Query) (tier.Area, error) {
	whole, err := mixquery.Translate(q)
	if err != nil || q.Area == nil {
		return nil, err
	}
	parts := whole.Split()
	return tier.AreaOf(cmp.Or(parts.Intersects, parts.Within)), nil
}

// Wants returns what a search needs of each of its keys, in the order of a pruner's.
func Wants(q *mix.Query) (wants []tier.Want, err error) {
	area, err := AreaOf(q)
	for _, term := range Sought(q) {
		wants = append(wants, tier.Want{Key: WordKey(term), Area: area, Until: q.To, Uses: area == nil || len(q.Words) > 1 || q.To != mix.Dusk})
	}
	if area != nil && wants == nil {
		wants = append(wants, tier.Want{Key: EmptyKey(0), Area: area, Until: q.To})
	}
	if q.Prefix != "" {
		wants = append(wants, tier.Want{Key: PrefixKey(q.Prefix)})
	}
	return wants, err
}

// Bound returns the latest sort time that a match can have, by what was found of each key in each tier.
// Unless byTier is set, it joins the tiers of each key first, as a planner must if a record's words may be in different tiers.
func Bound(q *mix.Query, wants []tier.Want, found [][]tier.Finding, byTier bool) int64 {
	findings, bound := make([]tier.Finding, len(wants)), tier.Never
	if len(wants) == 0 {
		return tier.Whenever
	}
	for at := range found[0] {
		for key := range wants {
			f, all := found[key][at], &findings[key]
			if byTier || at == 0 {
				*all = tier.Finding{Latest: tier.Never}
			}
			*all = tier.Finding{Found: all.Found || f.Found, Spans: append(all.Spans, f.Spans...), Neighbours: all.Neighbours | f.Neighbours, Latest: max(all.Latest, f.Latest)}
		}
		bound = max(bound, boundOf(q, wants, findings))
	}
	return bound
}

func boundOf(q *mix.Query, wants []tier.Want, findings []tier.Finding) int64 {
	bound, either := q.To, tier.Never
	var spans [][]tier.Span
	for key, f := range findings {
		latest := tier.Whenever
		var beside uint64
		if q.Phrase && len(findings) == 2 {
			beside = [...]uint64{After(q.Words[1]), Before(q.Words[0])}[key]
		}
		switch {
		case !f.Found || beside&^f.Neighbours != 0:
			latest = tier.Never
		case wants[key].Area != nil:
			latest = f.Latest
		}
		if either, bound = max(either, latest), min(bound, latest); wants[key].Uses && q.Instruments == 0 {
			spans = append(spans, f.Spans)
		}
	}
	if q.Instruments != 0 {
		bound = min(q.To, either)
	}
	if bound = meet(spans, bound); bound < q.From {
		return tier.Never
	}
	return bound
}

// latestIn returns the latest time in any of some spans that is no later than by.
func latestIn(spans []tier.Span, by int64) int64 {
	latest := tier.Never
	for _, s := range spans {
		if s.Start <= by {
			latest = max(latest, s.End)
		}
	}
	return min(latest, by)
}

// mayBeOne reports whether one record may have both spans.
func mayBeOne(a, b tier.Span) bool {
	switch {
	case a.Start > b.End || b.Start > a.End:
		return false
	case a.Badge == tier.AnyBadge:
		return b.Badge == tier.AnyBadge || b.End <= a.End
	case b.Badge == tier.AnyBadge:
		return a.End <= b.End
	}
	return a.Badge == b.Badge && a.End == b.End
}

// meet returns the latest time, up to by, of a record that may be in all of some lists of spans.
func meet(lists [][]tier.Span, by int64) int64 {
	for i := range lists {
		for _, other := range lists {
			lists[i] = slices.DeleteFunc(slices.Clone(lists[i]), func(a tier.Span) bool {
				return !slices.ContainsFunc(other, func(b tier.Span) bool { return mayBeOne(a, b) })
			})
		}
	}
	for before := tier.Never; before != by && by != tier.Never; {
		before = by
		for _, spans := range lists {
			by = latestIn(spans, by)
		}
	}
	return by
}
