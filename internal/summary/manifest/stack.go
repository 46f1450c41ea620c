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
	entries []summary.Entry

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
	epoch        record.Time // the latest time that is not in the future
	tiles        uint64
}

func count(keys keySource, now record.Time) (c census, err error) {
	c.epoch = record.MinTime
	err = keys(func(e summary.Entry) bool {
		if c.keys++; e.Key.Kind().Timed() && e.Time <= now+clockSlack {
			c.epoch = max(c.epoch, e.Time)
		}
		if e.Key.Kind() == summary.Placed {
			c.placed, c.tiles = c.placed+1, c.tiles|tileBit(e.Key.Place())
		}
		return true
	})
	return c, err
}

// build makes a tier on the heap.
func (c census) build(owner wire.NodeID, keys keySource) (*ownTier, error) {
	b := filter.NewBuilder(owner, filter.PagesFor(c.keys))
	err := keys(func(e summary.Entry) bool {
		b.Add(e.Key, gradeOf(e, c.epoch))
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

// finder looks keys up in a stack, exactly as a planner would. It is quickest for keys in order.
type finder struct {
	owner wire.NodeID
	stack stack
	last  [maxFolded]struct {
		layer *Layer
		at    int
		page  []byte
	}
}

// find returns a time that every copy of the stack is sure to give for k, or never. It stops at one that is enough.
func (f *finder) find(k summary.Key, enough record.Time) record.Time {
	time := never
	for i := len(f.stack) - 1; i >= 0 && time < enough; i-- {
		t, last := f.stack[i], &f.last[i]
		if k.Kind() == summary.Placed && !t.reaches(k.Place()) {
			continue
		}
		if layer, at := t.layers[k.Slice()], filter.PageOf(k, t.pages()); layer != last.layer || at != last.at {
			var sound bool
			if last.page, sound = layer.AppendPage(last.page[:0], at); !sound {
				last.layer = nil
				continue
			}
			last.layer, last.at = layer, at
		}
		time = max(time, t.timeOf(filter.Find(last.page, f.owner, k)))
	}
	return time
}

// missing returns those of a summary's keys that the stack does not cover. It looks each up only at the first call.
func (f *finder) missing(s *summary.Summary, gaps summary.Gaps) keySource {
	var covered []uint64 // a bit for each key
	known := 0
	return func(yield func(summary.Entry) bool) error {
		i := -1
		return s.Keys(func(e summary.Entry) bool {
			if i++; i == known {
				if known++; i%64 == 0 {
					covered = append(covered, 0)
				}
				if e.Key.Kind() == summary.ID && gaps&summary.AnyID != 0 || f.find(e.Key, e.Time) >= e.Time {
					covered[i/64] |= 1 << (i % 64)
				}
			}
			return covered[i/64]>>(i%64)&1 != 0 || yield(e)
		})
	}
}
