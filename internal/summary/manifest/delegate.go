package manifest

import (
	"errors"
	"slices"
	"sync"

	"tidewater/internal/summary"
	"tidewater/internal/summary/tier"
)

// leastDelegated is the fewest records whose tiers are made where they are stored. The entries of fewer take a second or two to fetch.
var leastDelegated int64 = 1 << 21

// farSource is one that other machines store, and can make the tiers of.
type farSource struct {
	summary.Source
	makers summary.Makers
	shares []summary.Size
}

// setAside takes out such a source, if there is one, whose tiers would go on so many.
func setAside(sources []summary.Source, after uint64, largest weight, below int) (far *farSource, rest []summary.Source, err error) {
	at := slices.IndexFunc(sources, func(s summary.Source) bool { return s.Makers != nil && s.After(after) })
	if at < 0 {
		return nil, sources, nil
	}
	far = &farSource{Source: sources[at], makers: sources[at].Makers()}
	far.shares, err = far.makers.Divide(after, summary.Size{Records: largest.records, Bytes: largest.bytes}, max(maxFiled-1-below, 1))
	return far, slices.Delete(sources, at, at+1), err
}

// delegate has a source's machines make its tiers, if those are to keep no runs, and puts them on the draft's stack. Otherwise
// it reads the source like any other. It reports whether the stack then covers everything, since there are no inputs.
func (f *fold) delegate(d *draft, far *farSource, after uint64, largest weight) (covered bool, _ error) {
	var all weight
	tiers, rest := make([]*ownTier, len(far.shares)), weightOf(f.inputs.runs...)
	for i, share := range far.shares {
		tiers[i] = d.stack.nextPartial()
		tiers[i].weight = weight{share.Records, share.Bytes}
		all = all.plus(tiers[i].weight)
	}
	// The inputs get a tier on top. Had that nearly outgrown these, the next fold would take them in and begin again.
	outgrown := rest.plus(rest).exceeds(all) && !all.exceeds(largest)
	if all.records < leastDelegated || outgrown || d.stack.keepsRunOf(all, largest) {
		return false, f.read(d, &far.Source, after, largest)
	}
	if last := tiers[len(tiers)-1]; rest.records == 0 {
		last.partial, last.at = false, d.built.store.position
	}
	made, failed := f.take(far.makers, tiers, d.stack)
	if failed == nil {
		d.stack = made
		return rest.records == 0, nil
	}
	if !errors.Is(failed, summary.ErrCannotMake) {
		return false, failed
	}
	for _, t := range tiers {
		_ = f.files.Remove(tierName(t.file)) // the next sweep removes any that stays
	}
	if err := f.read(d, &far.Source, after, largest); err != nil {
		return false, errors.Join(failed, err)
	}
	return false, nil
}

// take returns a stack with some more tiers, whose layers it gets from their makers.
func (f *fold) take(makers summary.Makers, tiers []*ownTier, s stack) (_ stack, err error) {
	options := make([]tier.Options, len(tiers))
	for i, t := range tiers {
		if options[i], err = f.begin(t); err != nil {
			return nil, err
		}
	}
	var below *tier.Shape
	if len(s) > 0 {
		below = &s.top().Shape
	}
	pile := new(tier.Pile)
	err = makers.Make(options, below, func(share int, plan *tier.Plan, next func() ([]byte, error)) error {
		top, arriving := s.top(), &arrivals{next: next}
		s = s.with(tiers[share])
		return f.files.storeTier(tiers[share], plan, top, widthFor(tiers[share].weight), func(_, slice int) (*tier.Layer, error) {
			sent, err := arriving.take(slice)
			if err != nil {
				return nil, err
			}
			return pile.Open(plan, slice, sent, top)
		})
	})
	return s, err
}

// arrivals hands the layers of a tier, which come in order, to workers that ask in any.
type arrivals struct {
	mu   sync.Mutex
	next func() ([]byte, error)
	sent [][]byte // by slice; nil once it is taken
	err  error
}

func (a *arrivals) take(slice int) (sent []byte, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.sent) <= slice && a.err == nil {
		sent, a.err = a.next()
		a.sent = append(a.sent, sent)
	}
	if a.err != nil {
		return nil, a.err
	}
	sent, a.sent[slice] = a.sent[slice], nil
	return sent, nil
}
