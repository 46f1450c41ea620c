package manifest

import (
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

// ownTier is a tier as its owner knows it. It is immutable.
type ownTier struct {
	*tier
	layers [summary.Slices]*Layer
	keys   int

	// A fresh tier keeps its keys, for the tier that will take it in.
	entries summary.Run

	// A folded tier and those below it cover the stored summaries that it names, but for these gaps and unkeyed cells.
	covers  []summary.Name
	gaps    summary.Gaps
	unkeyed cells.List
}

func (t *ownTier) damaged() bool { return slices.ContainsFunc(t.layers[:], (*Layer).Damaged) }

// keySource yields the same keys, in order, at each call.
type keySource func(yield func(summary.Entry) bool) error

// census is what must be known of a tier's keys before it is built.
type census struct {
	keys, placed int
	uses         int         // bytes
	epoch        record.Time // the latest time that is not in the future
	tiles        uint64
}

// usesPerKey is how many bytes of a term's uses count as one more key when a tier is divided into pages.
const usesPerKey = 16

func count(keys keySource, now record.Time) (c census, err error) {
	c.epoch = record.MinTime
	err = keys(func(e summary.Entry) bool {
		c.keys, c.uses = c.keys+1, c.uses+len(e.Uses)
		time, past := e.Time, false
		switch e.Key.Kind() {
		case summary.Term:
			time, past = e.Uses.Latest(now + clockSlack)
		case summary.Placed:
			c.placed, c.tiles, past = c.placed+1, c.tiles|tileBit(e.Key.Place()), time <= now+clockSlack
		}
		if past {
			c.epoch = max(c.epoch, time)
		}
		return true
	})
	return c, err
}

// build makes a tier on the heap.
func (c census) build(owner wire.NodeID, keys keySource, fresh bool) (*ownTier, error) {
	b := filter.NewBuilder(owner, filter.PagesFor(c.keys+c.uses/usesPerKey))
	var usage summary.Usage
	var value []byte
	err := keys(func(e summary.Entry) bool {
		grade := filter.Top
		switch e.Key.Kind() {
		case summary.Term:
			usage.Set(e.Uses)
			value = appendValue(value[:0], &usage, c.epoch, fresh)
		case summary.Placed:
			grade = gradeOf(e.Time, c.epoch)
		}
		b.Add(e.Key, grade, value)
		return true
	})
	layers := b.Finish()
	return &ownTier{tier: newTier(layers, c.epoch, c.tiles), layers: layers, keys: c.keys}, err
}

// stack is an owner's tiers of one kind, oldest and largest first. It is immutable.
type stack []*ownTier

// tierRatio is the least that a tier is larger than the next. A higher one means
// fewer proofs, and more for the owner to rebuild and for keepers to fetch.
const tierRatio = 2

// survivors returns the tiers that stay when one of about this many keys is added to a stack of at most that height.
func (s stack) survivors(keys, height int) stack {
	for len(s) >= height || len(s) > 0 && s[len(s)-1].keys < tierRatio*keys {
		keys, s = keys+s[len(s)-1].keys, s[:len(s)-1]
	}
	return s
}

func (s stack) with(t *ownTier) stack { return append(slices.Clip(s), t) }

func (s stack) keys() (sum int) {
	for _, t := range s {
		sum += t.keys
	}
	return sum
}

// covered returns the names of the stored summaries that the stack covers.
func (s stack) covered() map[summary.Name]bool {
	names := map[summary.Name]bool{}
	for _, t := range s {
		for _, name := range t.covers {
			names[name] = true
		}
	}
	return names
}

func (s stack) names() tiers {
	names := make(tiers, 0, len(s)*tierSize)
	for _, t := range s {
		names = append(names, t.tier[:]...)
	}
	return names
}
