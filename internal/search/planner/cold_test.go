package planner

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/tier"
)

// coldLayers gives each slice from a real file of its own, of which nothing is in memory.
type coldLayers struct{ keeper }

func (k coldLayers) Held(owner wire.NodeID, slice int) (held []*tier.Slice) {
	for _, s := range k.keeper.Held(owner, slice) {
		dir, cache := vfs.OS(k.t.TempDir()), pagecache.New(1<<20)
		file, err := dir.Create("layer")
		must(k.t, err)
		must(k.t, errors.Join(s.Top().Store(file), vfs.Evict(file), file.Close()))
		mapping, err := dir.Map("layer")
		must(k.t, err)
		k.t.Cleanup(func() { _ = mapping.Close() })
		l, err := tier.Load(s.Top().Label, tier.Extent{File: cache.Open(mapping, uint64(s.Top().Size()), nil), Size: s.Top().Size()}, nil)
		must(k.t, err)
		cache.Resize(0)
		cache.Resize(1 << 20)
		held = append(held, tier.SliceOf([]*tier.Layer{l}))
	}
	return held
}

func TestAPlannerThatIsTheOnlyKeeperAsksItselfForWhatIsOnDisk(t *testing.T) {
	w := newWorld(t, 2, 1)
	var vocabulary strings.Builder
	for i := range 30_000 {
		fmt.Fprintf(&vocabulary, "w%d ", i)
	}
	w.add(0, "r", 0, "petrel")
	w.add(1, "r", 1, vocabulary.String())
	w.publish()
	w.planner.cfg.Layers, w.owners[1].paused = coldLayers{keeper{w, 0}}, true
	if r, _ := w.search(w.request("petrel", 5)); r.Coverage.Status != coverage.Complete {
		t.Errorf("%s after %d probes", r.Coverage.Status, r.Coverage.Probes)
	}
}
