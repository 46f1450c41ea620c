package manifest

import (
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/transport/wire"
)

// sources is the summaries of a snapshot's parts.
type sources []summary.Source

// beyond returns the union of the summaries that some tiers are not known to cover, and the names of those that are stored.
func (from sources) beyond(below stack) (_ *summary.Summary, names []summary.Name, err error) {
	covered := below.covered()
	from = slices.DeleteFunc(slices.Clone(from), func(source summary.Source) bool { return covered[source.Name] })
	for _, source := range from {
		if source.Name != (summary.Name{}) {
			names = append(names, source.Name)
		}
	}
	all, err := from.union(summary.UnionOf)
	return all, names, err
}

// unnamed returns about how many records are in the summaries that some tiers are not known to cover.
func (from sources) unnamed(tiers stack) (records uint64) {
	covered := tiers.covered()
	for _, source := range from {
		if !covered[source.Name] {
			records += uint64(source.Records)
		}
	}
	return records
}

// recognise adds to the first of some tiers the names of the stored summaries that it covers though no tier names
// them, and reports whether there were any. Those are merges of segments that it was built from. Without this,
// every later fold and start would read them again.
func (from sources) recognise(owner wire.NodeID, tiers stack) (_ stack, found bool, err error) {
	if len(tiers) == 0 {
		return tiers, false, nil
	}
	first, named := *tiers[0], tiers.covered()
	f, unkeyed := finder{owner: owner, stack: tiers[:1]}, new(cells.Set)
	none := func(summary.Entry) bool { return false }
	present := map[summary.Name]bool{}
	for _, source := range from {
		if present[source.Name] = true; source.Name == (summary.Name{}) || named[source.Name] {
			continue
		}
		s, err := source.Load()
		if err != nil {
			return nil, false, err
		}
		covered := s.Gaps&(summary.AnyWord|summary.AnyID)&^first.gaps == 0
		if err := f.missing(s, first.gaps, none)(func(summary.Entry) bool { covered = false; return false }); err != nil {
			return nil, false, err
		}
		if covered {
			first.covers, found = append(slices.Clip(first.covers), source.Name), true
			unkeyed.Merge(s.Unkeyed())
		}
	}
	if !found {
		return tiers, false, nil
	}
	unkeyed.AddList(first.unkeyed)
	unkeyed.Normalize()
	first.unkeyed = unkeyed.List(maxUnkeyed)
	first.covers = slices.DeleteFunc(first.covers, func(name summary.Name) bool { return !present[name] })
	return append(stack{&first}, tiers[1:]...), true, nil
}

// union joins the summaries in one of the ways that package summary has.
func (from sources) union(join func([]summary.Source) (*summary.Summary, error)) (*summary.Summary, error) {
	all, err := join(from)
	if err == nil && all.Gaps&summary.AnyPlace != 0 {
		err = errUnsummarised
	}
	return all, err
}

// fold gives a draft the larger of some tiers, and one new tier with every key of a snapshot that those
// do not cover. It holds no list of the keys: it reads them once to count them, and once more to add them.
func (p *Publisher) fold(d *draft, from sources, below stack, now record.Time) error {
	below, _, err := from.recognise(p.cfg.Self, below)
	if err != nil {
		return err
	}
	for {
		s, names, err := from.beyond(below)
		if err != nil {
			return err
		}
		d.words, d.whole = newVocabulary(p.cfg.Self, below), len(below) == 0
		keys := d.words.folded.missing(s, d.words.gaps, func(e summary.Entry) bool { return e.Key.Kind().Timed() && d.words.newer(e) })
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
		if d.tier, err = c.build(p.cfg.Self, keys, false); err != nil {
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
