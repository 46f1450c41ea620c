package manifest_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// afar has the first segments of a store on other machines, which make a tier of every two.
type afar struct {
	manifest.Snapshot
	*machines
}

type machines struct {
	segments     int
	failsAt      int // the layer at which they give up, or 0
	layers, read int
	runs         []entry.Run
}

func (a afar) Summaries() []summary.Source {
	sources := a.Snapshot.Summaries()
	far := sources[:a.segments]
	a.runs = nil
	for i := range far {
		must(0, far[i].Runs(0, func(run entry.Run) error { a.runs = append(a.runs, run); return nil }))
		far[i].Entries = func(uint64, func(entry.Run) error) error { return nil }
	}
	far[len(far)-1].Makers = func() summary.Makers { return a.machines }
	far[len(far)-1].Entries = func(_ uint64, emit func(entry.Run) error) (err error) {
		for _, run := range a.runs {
			a.read, err = a.read+1, errors.Join(err, emit(run))
		}
		return err
	}
	return sources
}

func (m *machines) Divide(uint64, summary.Size, int) (shares []summary.Size, _ error) {
	for two := range slices.Chunk(m.runs, 2) {
		run := must(entry.Join(two...))
		shares = append(shares, summary.Size{Records: run.Records(), Bytes: int64(len(run))})
	}
	return shares, nil
}

func (m *machines) Make(options []tier.Options, below *tier.Shape, take func(int, *tier.Plan, func() ([]byte, error)) error) error {
	for share, two := range slices.Collect(slices.Chunk(m.runs, 2)) {
		plan, slice := must(tier.NewPlan(must(entry.JoinSlice(0, true, two...)), options[share])), -1
		if below != nil {
			plan.Over(below)
		}
		below = &plan.Shape
		if err := take(share, plan, func() ([]byte, error) {
			if slice, m.layers = slice+1, m.layers+1; m.layers == m.failsAt {
				return nil, summary.ErrCannotMake
			}
			return plan.Encode(slice, must(entry.JoinSlice(slice, !plan.NoIDs, two...)))
		}); err != nil {
			return err
		}
	}
	return nil
}

func TestOtherMachinesMakeTheTiersOfWhatTheyStore(t *testing.T) {
	defer manifest.Shrink()()
	for _, c := range []struct{ far, own, failsAt, layers, read int }{
		{far: 6, layers: 96}, {far: 6, own: 30, layers: 96}, {far: 1, own: 30, layers: 32},
		{far: 1, own: 100, read: 1}, {far: 6, own: 30, failsAt: 40, layers: 40, read: 6},
	} {
		o, m := newOwner(), &machines{segments: c.far, failsAt: c.failsAt}
		sizes := append(slices.Repeat([]int{140}, c.far), c.own)
		for i, size := range sizes {
			if size > 0 {
				o.store.Apply(notes(fmt.Sprint("s", i, "x"), size))
				o.store.Merge(1)
			}
		}
		o.cfg.Snapshot = func() manifest.Snapshot { return afar{o.store.Snapshot(), m} }
		for start := range uint64(3) { // neither a restart nor a few writes have them work again
			o.open(2 + start)
			o.write(notes(fmt.Sprint("later", start, "x"), 5))
			signed := o.settle()
			held := kept{}.fetch(signed, o)
			for i, size := range sizes {
				for n := range size {
					if word := fmt.Sprint("s", i, "x", n); ruledOut(t, wordQuery(word), signed, held) {
						t.Fatalf("%+v: %s is ruled out", c, word)
					}
				}
			}
			if !ruledOut(t, wordQuery("kelp"), signed, held) || ruledOut(t, wordQuery("later0x1"), signed, held) || m.layers != c.layers || m.read != c.read {
				t.Errorf("%+v: the words are wrong, or they made %d layers and gave %d runs", c, m.layers, m.read)
			}
		}
	}
}
