package manifest

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// ownTier is a tier as its owner knows it. It is immutable.
type ownTier struct {
	*tier.Tier
	weight
	gaps summary.Gaps // AnyID, or none

	// A tier on the heap has its run there too, for the tier that will take it in.
	run entry.Run

	// Any other has a file, and perhaps one for its run. It and those below cover the writes up to at, in a store that has
	// that position. But a partial tier has only some of its range of writes, and those just above have the rest.
	file            uint64
	hasRun, partial bool
	at              summary.Position
	// Of those writes, they may lack the records with an embargo of until or later, unless that is zero. They have followed the
	// store's Hidings up to hidings.
	until   record.Time
	hidings uint64
}

// weight is how much went into a run.
type weight struct{ records, bytes int64 }

func weightOf(runs ...entry.Run) (w weight) {
	for _, r := range runs {
		w = w.plus(weight{r.Records(), int64(len(r))})
	}
	return w
}

func (w weight) plus(o weight) weight { return weight{w.records + o.records, w.bytes + o.bytes} }

func (w weight) exceeds(most weight) bool { return w.records > most.records || w.bytes > most.bytes }

// quickMerge is the most of older tiers that is merged as a version is signed. More takes a fold.
var quickMerge = weight{3 << 10, 1 << 20}

var largestRecords int64 = 1 << 28

// largestTier returns the most that is merged into one tier of an archive with so many records. It bounds a fold, and
// what keepers must fetch for it. It grows only once the tiers would be too many.
func largestTier(records int64) weight { return weight{max(largestRecords, records/10), 16 << 30} }

// stack is an owner's tiers, the bottom first. Those on the heap lie above those in files. It is immutable.
type stack []*ownTier

// maxFiled is the most tiers in files, unless one fold must make more.
const maxFiled = tier.MaxTiers * 3 / 4

// survivors returns how many tiers stay when one more is added. That takes in every tier down to the lowest that has been
// outgrown by those above it, but no more than most of them.
func (s stack) survivors(added, most weight) int {
	kept, taken := len(s), weight{}
	for i, t := range slices.Backward(s) {
		above := added.plus(taken)
		if taken = taken.plus(t.weight); taken.exceeds(most) {
			break
		}
		if t.records <= above.records || 2*t.bytes <= above.bytes {
			kept = i
		}
	}
	return kept
}

// foldSurvivors is survivors for a fold that may make a tier of up to largest.
func (s stack) foldSurvivors(added, largest weight) int {
	return s.survivors(added, weight{largest.records - added.records, largest.bytes - added.bytes})
}

// filed returns the tiers that are in files.
func (s stack) filed() stack {
	for len(s) > 0 && s[len(s)-1].file == 0 {
		s = s[:len(s)-1]
	}
	return s
}

// base returns the bottom tier, if that is in a file. It has no run, so a fold that replaces it reads all records from the store.
// The runs of later writes can therefore do without the prefixes and ids that it passes.
func (s stack) base() *tier.Tier {
	if len(s) == 0 || s[0].file == 0 {
		return nil
	}
	return s[0].Tier
}

// whole leaves out any partial tiers at the top.
func (s stack) whole() stack {
	for len(s) > 0 && s[len(s)-1].partial {
		s = s[:len(s)-1]
	}
	return s
}

// nextPartial returns a partial tier for the top of the stack.
func (s stack) nextPartial() *ownTier {
	return &ownTier{partial: true, at: summary.Position{Seq: s.through()}}
}

// keepsRunOf reports whether a new tier in a file keeps its run. The bottom one is merged only as the archive doubles, and
// the largest never. They have most of the records, and their runs are not worth the disk.
func (s stack) keepsRunOf(w, largest weight) bool { return len(s) > 0 && !w.plus(w).exceeds(largest) }

func (s stack) with(t *ownTier) stack { return append(slices.Clip(s), t) }

func (s stack) top() *tier.Tier {
	if len(s) == 0 {
		return nil
	}
	return s[len(s)-1].Tier
}

// through returns a write sequence up to which the stack covers every record.
func (s stack) through() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s.top().Through
}

func (s stack) weight() (sum weight) {
	for _, t := range s {
		sum = sum.plus(t.weight)
	}
	return sum
}

// push returns the stack with the entries of some runs in a new tier on the heap, which takes in the small ones that it outgrows.
func (s stack) push(runs []entry.Run, o tier.Options) (_ stack, err error) {
	added := weightOf(runs...)
	if added.records == 0 {
		return s, nil
	}
	kept := min(max(s.survivors(added, quickMerge), len(s.filed())), tier.MaxTiers-1)
	for _, t := range s[kept:] {
		runs = append(slices.Clip(runs), t.run)
	}
	t := &ownTier{run: runs[0]}
	if len(runs) > 1 {
		if t.run, err = entry.Join(runs...); err != nil {
			return s, err
		}
	}
	if t.Tier, err = tier.Build(t.run, s[:kept].top(), o); err != nil {
		return s, err
	}
	t.weight = weightOf(t.run)
	return s[:kept].with(t), nil
}

func (p *Publisher) options(through uint64) (tier.Options, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.optionsLocked(through)
}

// optionsLocked returns those of the next tier, whose records must have been written by now.
func (p *Publisher) optionsLocked(through uint64) (tier.Options, error) {
	var random [8]byte
	if _, err := io.ReadFull(p.cfg.Entropy, random[:]); err != nil {
		return tier.Options{}, fmt.Errorf("salt a tier: %w", err)
	}
	salt := entry.Key(binary.LittleEndian.Uint64(random[:])).Mix(uint64(p.cfg.Self) ^ uint64(p.clock))
	if p.serial++; p.serial == 1 { // each start counts from elsewhere
		p.serial = tier.Serial(salt >> 48)
	}
	return tier.Options{
		Salt: salt, Serial: p.serial, Through: through,
		Present: entry.Ceiling(lullAfter(p.outline.steps, p.clock).from), Now: entry.Floor(p.clock + clockSlack),
	}, nil
}
