package manifest

import (
	"cmp"
	"errors"
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// fold replaces the upper tiers of a stack by one in a file. It merges their runs, and reads from the store only the records
// that no run has. Versions go on meanwhile, on top of the old tiers.
type fold struct {
	*Publisher
	// The vocabulary as the fold began, and a position that the store had before then.
	live    stack
	pending []entry.Run
	lost    bool
	before  summary.Position

	// inUse is live, unless that is a copy of the other machine's. The fold leaves so many shared tiers alone if it can.
	inUse  stack
	shared int

	narrows   bool               // it is to be rid of deleted records
	purges    int                // that the live stack has followed
	hidings   uint64             // likewise
	embargoes property.Embargoes // the first whose records it may lack

	inputs inputs
}

// run sets the draft's stack. The snapshot was taken after the fold began.
func (f *fold) run(d *draft, snap Snapshot) (err error) {
	f.inputs = inputs{files: &f.files, staging: &staging{files: &f.files}}
	defer func() {
		f.inputs.staging.clear()
		if f.inputs.clear(); err != nil {
			err = errors.Join(err, f.files.sweep(f.inUse.filed()))
		}
	}()
	return touch(func() error { return f.draw(d, snap) })
}

// draw is the work of run. Any step of it may read a mapped run, if only for its weight.
func (f *fold) draw(d *draft, snap Snapshot) error {
	store := d.built.store
	largest := largestTier(store.records)
	// The tiers from kept up to merged give their runs. If that is not all there is, the store gives the rest.
	kept, merged := f.choose(snap, store, largest)
	for i, t := range f.live[kept:merged] {
		if !f.inputs.addRunOf(t) {
			merged = len(f.live[:kept+i].whole())
			break
		}
	}
	d.kept, d.narrow = min(kept, merged), f.narrows || merged == 0
	d.stack = f.live[:d.kept]
	if f.embargoes = f.embargoes.With(store.embargoes); d.narrow {
		f.hidings = store.hidings
	}
	if merged == len(f.live) && !f.lost && !f.narrows {
		f.inputs.runs, d.merged = append(f.inputs.runs, f.pending...), true
		return f.finish(d, f.before, largest)
	}
	sources := slices.SortedStableFunc(slices.Values(append(snap.Summaries(), f.live[:merged].lapsed(snap)...)), func(a, b summary.Source) int { return cmp.Compare(a.Newest, b.Newest) })
	after := f.live[:merged].through()
	far, sources, err := setAside(sources, after, largest, len(d.stack))
	for i := 0; i < len(sources) && err == nil; i++ {
		err = f.read(d, &sources[i], after, largest)
	}
	if err == nil && far != nil {
		var covered bool
		if covered, err = f.delegate(d, far, after, largest); covered {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return f.finish(d, store.position, largest)
}

// read adds the entries of a source to the inputs. If those grow too large for one tier, it files them first.
func (f *fold) read(d *draft, source *summary.Source, after uint64, largest weight) error {
	return source.StagedRuns(after, f.inputs.staging.stage, func(part entry.Run) { f.inputs.staging.take(part).clear() }, func(run entry.Run) error {
		return touch(func() error { // the source may emit from another goroutine
			if sum := weightOf(f.inputs.runs...); sum.records > 0 && sum.plus(weightOf(run)).exceeds(largest) && len(d.stack) < maxFiled {
				if err := f.file(d, d.stack.nextPartial()); err != nil {
					return err
				}
			}
			return f.inputs.add(run)
		})
	})
}

// choose returns how many tiers stay, and up to which the others' runs may be used.
func (f *fold) choose(snap Snapshot, store storeSize, largest weight) (kept, merged int) {
	usable := f.live
	if damaged := slices.IndexFunc(usable, func(t *ownTier) bool { return t.Damaged() }); damaged >= 0 {
		usable, f.lost = usable[:damaged], true
	}
	if f.narrows {
		usable = usable[:usable.filed().clean(snap, store.records, store.purges > f.purges || store.hidings != f.hidings)]
	}
	filed := usable.filed().whole()
	added := usable[len(filed):].weight().plus(weightOf(f.pending...))
	if f.lost || f.narrows {
		usable, added = filed, weight{records: max(store.records-filed.weight().records, 0)}
	}
	shared := min(f.shared, len(filed))
	return min(shared+filed[shared:].foldSurvivors(added, largest), maxFiled-1), len(usable)
}

// clean returns how many tiers are not worth rebuilding, since they have no more than a quarter of the deleted and replaced records.
// If they must have none, it returns no more than are sure to.
func (s stack) clean(snap Snapshot, live int64, none bool) int {
	sources := slices.Clone(snap.Summaries())
	for i := range sources {
		if source := &sources[i]; source.Records == 0 && (source.Parse == nil || source.Parse(func(*record.Record, uint64) { source.Records++ }) != nil) {
			return 0
		}
	}
	allowed := (s.weight().records - live) / 4
	if none {
		allowed = 0
	}
	for s = s.whole(); len(s) > 0; s = s[:len(s)-1].whole() {
		covered := live // no more than the tiers have of those
		for _, source := range sources {
			if source.Newest > s.through() {
				covered -= int64(source.Records)
			}
		}
		for _, source := range s.lapsed(snap) {
			covered -= int64(source.Records)
		}
		if s.weight().records-covered <= allowed {
			break
		}
	}
	return len(s)
}

// finish puts the last tier on the draft's stack, which then covers the writes up to a position.
func (f *fold) finish(d *draft, at summary.Position, largest weight) error {
	sum := weightOf(f.inputs.runs...)
	if sum.exceeds(quickMerge) || len(f.inputs.mapped) > 0 || len(d.stack.whole()) < len(d.stack) {
		return f.file(d, &ownTier{at: at, hasRun: d.stack.keepsRunOf(sum, largest)})
	}
	o, err := f.options(at.Seq)
	if err == nil {
		d.stack, err = d.stack.push(f.inputs.runs, o)
	}
	return err
}

// file completes a tier from the inputs, and puts it on the draft's stack.
func (f *fold) file(d *draft, t *ownTier) error {
	defer f.inputs.clear()
	t.weight = weightOf(f.inputs.runs...)
	o, err := f.begin(t)
	if err != nil {
		return err
	}
	below := d.stack.top()
	if d.stack = d.stack.with(t); below == nil && len(f.inputs.runs) > 1 && t.bytes > int64(heapInputBytes) {
		return f.inputs.writeBottom(t, o)
	}
	run, err := f.inputs.merge(t)
	if err != nil {
		return err
	}
	t.weight = weightOf(run)
	return f.files.writeTier(t, run, below, o)
}

// begin names the file of a tier that has its weight, and returns its options.
func (f *fold) begin(t *ownTier) (tier.Options, error) {
	// Serial ids share their keys, so only random ones come to maxIDs. The budget for visits is about 1.6 bytes a record, or 55 MB.
	const maxIDs, leastVisits = 1 << 22, 1 << 24
	t.file, t.until, t.hidings = f.files.next(), f.embargoes.First(), f.hidings
	o, err := f.options(t.at.Seq)
	o.Lasting, o.MostIDs, o.MostVisits = true, maxIDs, max(leastVisits, t.records/2)
	return o, err
}
