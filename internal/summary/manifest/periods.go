package manifest

import (
	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
)

// claimedPeriods is the most periods whose words one search needs. Each takes a proof about every archive.
const claimedPeriods = 3

// addPeriods has a search of an area with an end date need a record that touches one of its last periods, or is long.
// If it begins before those, a record that ends before them will do too. The empty word stands for that.
func (p *Pruner) addPeriods() {
	last, start := entry.PeriodOf(entry.Floor(p.span.End)), entry.PeriodOf(entry.Floor(p.span.Start))
	first := max(start, last-claimedPeriods+1)
	if p.span.End == record.MaxTime || start > last || start < first && !p.byAge || len(p.keys)+claimedPeriods+2 > timedKeys {
		return
	}
	// A match that ends after some period touches the next. So that period's word tells nothing of later times.
	add := func(k entry.Key, ends int64) {
		key := len(p.keys)
		p.periods |= p.addKey(k, "", entry.Neighbours{})
		if len(p.keys) > key {
			p.ends[key], p.capped = ends, p.capped|1<<key
		}
	}
	add(last.Key(), entry.Whenever)
	add(entry.LongKey(), entry.Whenever)
	for period := last - 1; period >= first; period-- {
		add(period.Key(), period.End())
	}
	if start < first {
		add(entry.EmptyKey((p.emptySlice()+1)%entry.Slices), (first - 1).End())
	}
	p.empty |= p.periods
	p.need = join(false, p.need, need{any: true, keys: p.periods})
}

// Periods returns the keys that tell when an archive was in the search's area, if it has an end date.
func (p *Pruner) Periods() KeySet { return p.periods }

// endOf returns the latest second that a match can cover, if one of some keys is why it is a match.
func (p *Pruner) endOf(key int) int64 {
	if p.capped&(1<<key) == 0 {
		return entry.Whenever
	}
	return p.ends[key]
}
