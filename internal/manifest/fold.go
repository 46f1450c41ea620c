package manifest

import (
	"tidewater/internal/record"
	"tidewater/internal/summary"
)

// sources is the summaries of a snapshot's parts. Each is loaded at most once.
type sources struct {
	list   []summary.Source
	loaded []*summary.Summary
}

// beyond returns the union of the summaries that some tiers are not known to cover, and the names of those that are stored.
func (from *sources) beyond(below stack) (_ *summary.Summary, names []summary.Name, err error) {
	covered := map[summary.Name]bool{}
	for _, t := range below {
		for _, name := range t.covers {
			covered[name] = true
		}
	}
	if from.loaded == nil {
		from.loaded = make([]*summary.Summary, len(from.list))
	}
	var parts []*summary.Summary
	for i, source := range from.list {
		if covered[source.Name] {
			continue
		}
		if from.loaded[i] == nil {
			if from.loaded[i], err = source.Load(); err != nil {
				return nil, nil, err
			}
		}
		if from.loaded[i].Gaps&summary.AnyPlace != 0 {
			return nil, nil, errUnsummarised
		}
		if parts = append(parts, from.loaded[i]); source.Name != (summary.Name{}) {
			names = append(names, source.Name)
		}
	}
	return summary.Union(parts...), names, nil
}

// fold gives a draft the larger of some tiers, and one new tier with every key of a snapshot that those
// do not cover. It holds no list of the keys: it reads them once to count them, and once more to add them.
func (p *Publisher) fold(d *draft, from *sources, below stack, now record.Time) error {
	for {
		s, names, err := from.beyond(below)
		if err != nil {
			return err
		}
		d.words, d.whole = newVocabulary(p.cfg.Self, below), len(below) == 0
		keys := d.words.folded.missing(s, d.words.gaps)
		c, err := count(keys, now)
		if err != nil {
			return err
		}
		if kept := below.survivors(c.keys, maxFolded); len(kept) < len(below) {
			below = kept
			continue
		}
		if d.whole && c.keys-c.placed <= foldAt/2 && c.keys <= maxFreshKeys/4 {
			d.words.widen(s) // so few that every member can hold them all
			return nil
		}
		if d.tier, err = c.build(p.cfg.Self, keys); err != nil {
			return err
		}
		d.tier.covers, d.tier.gaps, d.tier.unkeyed = names, s.Gaps&summary.AnyID, s.Unkeyed().List(maxUnkeyed)
		if err := p.save(d.tier); err != nil {
			return err
		}
		d.words = newVocabulary(p.cfg.Self, below.with(d.tier))
		return nil
	}
}

// expected returns about how many keys the next fold will add.
func (v *vocabulary) expected() int {
	if v.lost() || v.spilled {
		return maxNewest
	}
	return max(v.newest.Len(), v.fresh.keys()/2)
}
