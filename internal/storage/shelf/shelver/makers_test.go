package shelver

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// makeTiers has the shelves make so many, and calls each before it takes each layer. A single tier must be the one that
// the head would make of the same entries.
func (r *rig) makeTiers(tiers int, each func(layer int)) (records int64, err error) {
	snap := r.head.Snapshot()
	defer snap.Release()
	sources := snap.Summaries()
	far := sources[slices.IndexFunc(sources, func(s summary.Source) bool { return s.Makers != nil })]
	var runs []terms.Run
	r.must(far.Runs(0, func(run terms.Run) error { runs = append(runs, run); return nil }))
	all, err := terms.Join(runs...)
	r.must(err)
	makers := far.Makers()
	shares, err := makers.Divide(0, summary.Size{Records: 1, Bytes: 1}, tiers)
	if r.must(err); len(shares) != tiers {
		r.Fatalf("the shares are %v", shares)
	}
	layer, options := 0, slices.Repeat([]tier.Options{{Salt: r.Uint64(), Now: time.Now().Unix()}}, tiers)
	var stack *tier.Tier
	err = makers.Make(options, nil, func(share int, plan *tier.Plan, next func() ([]byte, error)) error {
		first, err := terms.JoinSlice(0, true, all)
		r.must(err)
		own, err := tier.NewPlan(first, options[0])
		r.must(err)
		var layers []*tier.Layer
		for slice := range terms.Slices {
			each(layer)
			sent, err := next()
			if layer++; err != nil {
				return err
			}
			l, err := plan.Open(slice, sent, stack)
			r.must(err)
			if want, err := own.Encode(slice, all); tiers == 1 && !bytes.Equal(sent, want) || err != nil {
				r.Errorf("layer %d is not the head's: %v", slice, err)
			}
			layers = append(layers, l)
		}
		stack, records = tier.Crown(layers, stack), records+shares[share].Records
		return nil
	})
	return records, err
}

func (r *rig) entriesFiles(i int) []string {
	return slices.DeleteFunc(r.files(i), func(name string) bool { return path.Ext(name) != ".entries" })
}

func TestShelvesMakeTheLayersThatTheHeadWouldAndKeepNothing(t *testing.T) {
	inRig(t, 4, 0, func(r *rig) {
		r.fill(1000)
		for _, tiers := range []int{1, 3} {
			if records, err := r.makeTiers(tiers, func(int) {}); err != nil || records != 1000 {
				r.Errorf("%d tiers have %d records: %v", tiers, records, err)
			}
		}
		release := shelf.Hold(r, r.head.Shelved().Shelves, []layout.Name{r.head.Shelved().Segments[0].Digest.Name()})
		if time.Sleep(time.Minute); len(r.entriesFiles(r.head.Shelved().Segments[0].Copies[0])) != 1 {
			r.Error("a shelf has not kept the entries that another fold holds, or has kept others")
		}
		release()
		time.Sleep(time.Minute)
		for i := range r.shelves {
			if left := r.entriesFiles(i); len(left) > 0 {
				r.Errorf("shelf %d keeps %v", i, left)
			}
		}
	})
}

func TestShelvesGoOnMakingLayersThroughFaults(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"one hangs":   func(r *rig) { r.change(3, func(m *machine) { m.paused = true }) },
		"one stops":   func(r *rig) { r.stopShelf(0) },
		"all restart": func(r *rig) { r.restartShelves() },
		"entries rot": func(r *rig) {
			for i, m := range r.shelves {
				for _, name := range r.entriesFiles(i) {
					content, err := vfs.ReadFile(m.data, name)
					r.must(err)
					content[len(content)*3/5]++
					r.must(vfs.WriteFile(m.data, name, content))
				}
			}
		},
	} {
		inRig(t, 4, 0, func(r *rig) {
			r.fill(1000)
			r.delay = 10 * time.Millisecond
			if _, err := r.makeTiers(1, func(layer int) {
				if layer == 1 {
					fault(r)
				}
			}); err != nil {
				r.Errorf("%s: %v", name, err)
			}
		})
	}
}

func (r *rig) restartShelves() {
	for i, m := range r.shelves {
		r.swapDisk(i, m.data)
	}
}

func TestMakingFailsWithoutSomeSegmentOrWithoutTheMemory(t *testing.T) {
	inRig(t, 4, 0, func(r *rig) {
		r.fill(1000)
		r.memory = 4 << 10
		r.restartShelves()
		r.settle()
		if _, err := r.makeTiers(1, func(int) {}); !errors.Is(err, summary.ErrCannotMake) {
			r.Errorf("shelves with no memory gave %v", err)
		}
		r.memory = 0
		r.restartShelves()
		r.settle()
		if _, err := r.makeTiers(1, func(int) { r.stopShelf(0); r.stopShelf(1); r.stopShelf(2) }); err == nil || errors.Is(err, summary.ErrCannotMake) {
			r.Errorf("one shelf of four gave %v", err)
		}
	})
}
