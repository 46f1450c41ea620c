package shelver

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

func TestARareWordCallsOnlyTheShelfThatHasIt(t *testing.T) {
	inRig(t, 16, 0, func(r *rig) {
		r.apply(store.Op{Record: r.record("one", "narwhal")})
		r.fill(6000)
		r.crash()
		r.settle()
		snap, calls := r.head.Snapshot(), &r.head.Shelves().Stats.Calls
		defer snap.Release()
		before := calls.Load()
		q, err := query.ParseText("narwhal")
		r.must(err)
		var found store.Result
		r.must(snap.Search(&found, q, query.Page{Limit: 10, Count: true}, store.Fetch{Hits: 10, Bytes: 1 << 20}, nil))
		if made := calls.Load() - before; made > 2 || found.Count != 1 {
			r.Errorf("it made %d calls, and found %d", made, found.Count)
		}
	})
}

// folded returns how many records a fold gets. It calls each before it takes each run.
func (r *rig) folded(each func()) (records int64, err error) {
	snap := r.head.Snapshot()
	defer snap.Release()
	for _, source := range snap.Summaries() {
		err = errors.Join(err, source.Runs(0, func(run terms.Run) error {
			each()
			records += run.Records()
			return nil
		}))
	}
	return records, err
}

func TestAFoldTurnsToOtherCopiesWhenAShelfHangsDuringIt(t *testing.T) {
	inRig(t, 4, 0, func(r *rig) {
		r.fill(1000)
		runs := 0
		if records, err := r.folded(func() { runs++ }); records != 1000 || runs != 4 {
			r.Errorf("%d runs have %d records: %v", runs, records, err)
		}
		r.change(2, func(m *machine) { m.paused = true })
		if records, err := r.folded(func() {}); records != 1000 {
			r.Errorf("the runs have %d records: %v", records, err)
		}
		for i := range 3 {
			r.stopShelf(i)
		}
		if records, err := r.folded(func() {}); err == nil {
			r.Errorf("one shelf gave %d records, and no error", records)
		}
	})
}

func TestAFoldWaitsForTheRestOfALoadButNotForGood(t *testing.T) {
	inRig(t, 3, 1000, func(r *rig) {
		for piece, want := range []error{summary.ErrNotYet, summary.ErrNotYet, nil} {
			r.offer(piece, "load-of-300")
			r.settle()
			if _, err := r.folded(func() {}); !errors.Is(err, want) {
				r.Errorf("after piece %d: %v", piece, err)
			}
			time.Sleep(2 * time.Minute)
			_, err := r.folded(func() {})
			r.must(err)
		}
	})
}

func TestOnlySegmentsOfTheSameTimesAreCut(t *testing.T) {
	for _, c := range []struct {
		load        string
		sliced, cut bool
	}{{"load", true, false}, {"load", false, true}, {"load-of-8000", false, false}} {
		inRig(t, 2, 1000, func(r *rig) {
			var records []*record.Record
			for i := range 8000 {
				records = append(records, r.record(fmt.Sprint("r", i), ""))
			}
			if c.sliced { // as if the map had been one region
				slices.SortFunc(records, func(a, b *record.Record) int { return int(a.Sort - b.Sort) })
			}
			for i, piece := range slices.Collect(slices.Chunk(records, 1000)) {
				r.must(server.Offer(r.shelves[i%2].data, fmt.Sprint(c.load, ".", i), func(w io.Writer) error {
					_, err := index.Write(w, piece, nil)
					return err
				}))
			}
			time.Sleep(5 * roundEvery)
			if r.settle(); (len(r.head.Shelved().Replaced) > 0) != c.cut {
				r.Errorf("%+v, and %d segments were replaced", c, len(r.head.Shelved().Replaced))
			}
		})
	}
}

func TestNothingMovesWhileTheHostOfOneShelfHasOtherArchivesToLoad(t *testing.T) {
	inRig(t, 4, 1000, func(r *rig) {
		r.settings.Copies = 1
		r.must(r.settings.Save(r.home))
		r.settle()
		for range 4 {
			r.offer(0, "load-of-1600")
		}
		time.Sleep(12 * time.Minute)
		if held := r.shelver.Status().Shelves[0].Segments; held != 4 {
			r.Errorf("the first shelf has %d of its 4 pieces", held)
		}
		time.Sleep(20 * time.Minute)
		if held := r.shelver.Status().Shelves[0].Segments; held == 4 {
			r.Error("a load that was given up still holds the shelves up")
		}
	})
}

func TestNothingIsLostWhenAllMachinesLosePowerAtOnce(t *testing.T) {
	inRig(t, 3, 20, func(r *rig) {
		interrupted := 0
		r.delay = 80 * time.Millisecond
		for range 40 {
			for range 1 + r.IntN(60) {
				r.apply(r.anyOp())
			}
			time.Sleep(time.Duration(r.IntN(1200)) * time.Millisecond)
			synctest.Wait()
			interrupted += len(r.shelver.Status().Work)
			r.ship()
			heads, shelves := [2]*vfs.Mem{r.disks[0].Crash(r.Uint64()), r.disks[1].Crash(r.Uint64())}, []machine(nil)
			for _, m := range r.shelves {
				shelves = append(shelves, machine{home: m.home.Crash(r.Uint64()), data: m.data.Crash(r.Uint64())})
			}
			r.stop()
			for i := range shelves {
				r.stopShelf(i)
				r.change(i, func(m *machine) { *m = shelves[i] })
				r.startShelf(i)
			}
			r.disks = heads
			r.start()
		}
		r.settle()
		if r.compare(100); interrupted < 10 || r.head.Shelved().Records == 0 {
			r.Errorf("%d jobs were cut short, and %d records are shelved", interrupted, r.head.Shelved().Records)
		}
	})
}

func TestACommandReadsThePlacementAfterAMergeHasDroppedRecords(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(600)
		for i := range 250 {
			r.apply(store.Op{Kind: store.Delete, ID: fmt.Sprint("r", i)})
		}
		r.eventually("a segment is rewritten", func() bool { return r.head.Shelved().Dead < 250 })
		synctest.Wait()
		placed, err := store.Placements(r.disks[0])
		if r.must(err); !slices.Equal(placed[len(placed)-1].Replaced, r.head.Shelved().Replaced) {
			r.Error("it is not the head's")
		}
	})
}

func TestAFoldKeepsTheFilesThatMergesReplaceMeanwhile(t *testing.T) {
	inRig(t, 3, 0, func(r *rig) {
		r.fill(900)
		r.change(2, func(m *machine) { m.paused = true }) // so its segments are asked for again, later
		records, err := r.folded(sync.OnceFunc(func() {
			r.change(2, func(m *machine) { m.paused = false })
			for i := range 600 {
				r.apply(store.Op{Kind: store.Delete, ID: fmt.Sprint("r", i)})
			}
			time.Sleep(2 * time.Minute)
			r.stopShelf(2)
		}))
		if records != 900 || r.head.Shelved().Dead > 0 {
			r.Errorf("the runs have %d records: %v", records, err)
		}
	})
}

func TestShelvesWithLittleMemorySendSeveralRunsInPieces(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(1000)
		r.memory = 64 << 10
		for i, m := range r.shelves {
			r.swapDisk(i, m.data)
		}
		runs := 0
		if records, err := r.folded(func() { runs++ }); records != 1000 || runs <= 2 {
			r.Errorf("%d runs have %d records: %v", runs, records, err)
		}
	})
}

func TestShelvesStayAsALoadHasLeftThemUntilOneIsAdded(t *testing.T) {
	inRig(t, 2, 1000, func(r *rig) {
		r.settings.Copies = 1
		r.must(r.settings.Save(r.home))
		r.settle()
		for piece := range 9 {
			r.offer(min(piece%3, 1), "load-of-900")
		}
		time.Sleep(time.Minute)
		if held := r.shelver.Status().Shelves[0].Segments; held > 3 {
			r.Errorf("the first shelf has %d segments, and was given 3", held)
		}
		r.addShelf("")
		r.eventually("the new shelf has its share", func() bool {
			shelves := r.shelver.Status().Shelves
			return len(shelves) == 3 && shelves[2].Segments > 0
		})
	})
}
