package shelver

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/store"
	terms "tidewater/internal/summary/entry"
)

func (r *rig) anyOp() store.Op {
	id := fmt.Sprint("r", r.IntN(r.serial+30))
	op := store.Op{Kind: []store.OpKind{store.Upsert, store.Upsert, store.Upsert, store.Insert, store.Replace, store.Delete}[r.IntN(6)], ID: id}
	if op.MayBeAbsent = r.IntN(2) == 0; op.Kind != store.Delete {
		op.Record = r.record(id, "")
	}
	if r.IntN(4) == 0 {
		op.If = func(stored []byte) bool { return !bytes.Contains(stored, []byte("survey w1")) }
	}
	return op
}

func TestAShelvedArchiveAnswersAsOneWithoutShelves(t *testing.T) {
	for shelves, headRecords := range map[int]int64{2: 0, 3: 10, 12: 60} {
		inRig(t, shelves, headRecords, func(r *rig) {
			for step := range 400 {
				ops := []store.Op{r.anyOp(), r.anyOp()}[:1+r.IntN(2)]
				if step%80 == 40 { // enough to be staged
					ops = nil
					for range 300 {
						ops = append(ops, store.Op{Record: r.record(fmt.Sprint("r", r.IntN(r.serial+300)), strings.Repeat(".", 900))})
					}
				}
				r.apply(ops...)
				if time.Sleep(time.Duration(r.IntN(100)) * time.Millisecond); r.IntN(60) == 0 {
					r.crash()
				}
				r.compare(1)
			}
			r.settle()
			r.compare(100)
			if t := r.head.Shelved(); t.Records < 500 || len(t.Replaced) == 0 || len(t.Segments) > 4*segmentsPerShelf*shelves {
				r.Errorf("%d records are shelved in %d segments, and %d were merged", t.Records, len(t.Segments), len(t.Replaced))
			}
		})
	}
}

func TestRecordsThatAreDeletedWhileASegmentIsMadeStayDeleted(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		made, next := 0, 0
		for i := range r.shelves {
			r.shelves[i].data.SetHook(func(op vfs.Op, name string) error {
				if op == vfs.OpCreate {
					r.mu.Lock()
					made, next = made+1, next+1
					gone := []store.Op{{Kind: store.Delete, ID: fmt.Sprint("r", next*3), MayBeAbsent: true}}
					r.mu.Unlock()
					r.twin.Apply(gone) //nolint:errcheck // the comparison shows a failure
					r.head.Apply(gone) //nolint:errcheck // likewise
				}
				return nil
			})
		}
		for range 8 {
			r.fill(20)
		}
		if r.ship(); strings.Contains(r.logged.String(), "level=WARN") {
			r.Error("a job has failed, as one does whose records do not add up")
		}
		if r.compare(100); len(r.head.Shelved().Replaced) == 0 || r.twin.Stats().Records != int64(160-made) {
			r.Errorf("there was no merge, or not every delete found its record")
		}
	})
}

func TestNeitherMachineMergesAcrossAFence(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(20)
		r.shelver.Close()
		time.Sleep(time.Second)
		write := func(batches int) {
			for range batches {
				ops := make([]store.Op, 300) // enough to be a segment of its own
				for i := range ops {
					ops[i].Record = r.record(fmt.Sprint("r", r.serial), strings.Repeat(".", 900))
				}
				r.apply(ops...)
			}
			time.Sleep(time.Minute)
		}
		write(1)
		fence, err := r.head.Apply([]store.Op{store.ShelvingOp(layout.Fence, func(*store.Snapshot) (*layout.Change, error) { return &layout.Change{}, nil })})
		r.must(err)
		write(8)
		for _, machine := range []*store.Store{r.head, r.mirror} {
			leaving, err := machine.Leaving(fence, 0, mostLeaving)
			r.must(err)
			if leaving.Release(); leaving.Records != 300 {
				r.Errorf("%d records seem to be from before the fence", leaving.Records)
			}
		}
	})
}

func TestABatchFindsRecordsThatWereShelvedAfterItWasPrepared(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(10)
		r.apply(store.Op{Record: r.record("own", "")})
		ops := []store.Op{{Kind: store.Delete, ID: "r3"}, {Kind: store.Replace, Record: r.record("own", "")}, {Record: r.record("later", "")}, {Record: r.record("r4", "")}}
		batch, err := r.head.Prepare(ops, math.MaxInt)
		r.must(err)
		r.apply(store.Op{Record: r.record("later", "")}, store.Op{Kind: store.Delete, ID: "r4"})
		for first := r.head.Shelved().Segments[0].Digest.Name(); !slices.Contains(r.head.Shelved().Replaced, first); {
			r.fill(10)
		}
		r.shelver.Close()
		time.Sleep(time.Second)
		seq, err := r.head.Propose(batch, 1, 1)
		r.must(errors.Join(err, r.head.Sync(), r.head.Show(seq)))
		_, err = r.twin.Apply(ops)
		r.must(err)
		r.mirror = r.head
		r.compare(50)
	})
}

func TestALostShelfIsReplacedAndGivesUpItsFilesIfItComesBack(t *testing.T) {
	inRig(t, 4, 10, func(r *rig) {
		r.fill(1500)
		r.stopShelf(1)
		r.compare(30)
		r.eventually("the shelf is given up", func() bool { return r.shelver.Status().Shelves[1].Segments == 0 })
		r.stopShelf(2)
		r.compare(30)
		r.startShelf(1)
		r.startShelf(2)
		r.settle()
		r.eventually("each shelf has just its own files", func() bool {
			for i, one := range r.shelver.Status().Shelves {
				if len(r.files(i)) != one.Segments || one.Segments == 0 {
					return false
				}
			}
			return true
		})
	})
}

func TestALostShelfIsAReasonToTakeOver(t *testing.T) {
	inRig(t, 3, 0, func(r *rig) {
		r.fill(300)
		r.follows.Store(true)
		if time.Sleep(time.Minute); !r.follows.Load() {
			r.Fatal("it wants the lead for no reason")
		}
		r.stopShelf(0)
		time.Sleep(5 * time.Second)
		r.settle()
	})
}

func TestARestartMovesNothing(t *testing.T) {
	inRig(t, 3, 10, func(r *rig) {
		r.fill(500)
		before := r.head.Shelved().Placement
		r.stopShelf(0)
		time.Sleep(leastAbsence / 2)
		r.startShelf(0)
		if r.settle(); r.head.Shelved().Placement != before {
			r.Error("the placement has changed")
		}
	})
}

func TestAShelfWithAnOldEmptyOrDamagedDiskCatchesUp(t *testing.T) {
	inRig(t, 2, 10, func(r *rig) {
		r.fill(200)
		old := r.shelves[0].data.Clone()
		for i := range 100 {
			r.apply(store.Op{Kind: store.Delete, ID: fmt.Sprint("r", i)})
		}
		r.fill(200)
		damaged := r.shelves[0].data.Clone()
		for _, name := range damaged.Names() {
			file, _ := vfs.ReadFile(damaged, name)
			clear(file[:len(file)/2])
			r.must(vfs.WriteFile(damaged, name, file))
		}
		for _, disk := range []*vfs.Mem{old, vfs.NewMem(), damaged} {
			if r.swapDisk(0, disk); r.shelves[0].server.Ready() == nil {
				r.Error("the shelf is ready at once")
			}
			r.compare(40)
			r.settle()
			r.must(r.shelves[0].server.Ready())
			r.stopShelf(1)
			r.compare(20)
			r.startShelf(1)
			r.settle()
		}
	})
}

func TestWithNoCopyOnlyWhatNeedsTheSegmentFails(t *testing.T) {
	inRig(t, 2, 50, func(r *rig) {
		r.fill(300)
		r.stopShelf(0)
		r.stopShelf(1)
		snap := r.head.Snapshot()
		defer snap.Release()
		var found store.Result
		r.must(snap.Search(&found, query.All(), query.Page{Limit: 5}, store.Fetch{}, nil))
		r.apply(store.Op{Record: r.record("r100000", "")})
		_, writeErr := r.head.Apply([]store.Op{{Record: r.record("r1x", "")}})
		for _, err := range []error{writeErr, snap.Search(&found, query.All(), query.Page{Count: true}, store.Fetch{}, nil)} {
			if !errors.Is(err, shelf.ErrUnavailable) {
				r.Errorf("got %v", err)
			}
		}
		time.Sleep(time.Minute)
		r.startShelf(1)
		r.compare(20)
	})
}

func TestSegmentsAreGivenUpOnlyOnTheOperatorsWord(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(30)
		r.must(store.LoseSegments.Ask(r.disks[0], r.head.Shelved().Segments[0].Digest))
		r.swapDisk(0, vfs.NewMem())
		r.stopShelf(1)
		if time.Sleep(time.Minute); r.head.Shelved().Records != 30 {
			r.Fatal("a segment was given up though a shelf that is down may have it")
		}
		r.swapDisk(1, vfs.NewMem())
		r.eventually("it is given up", func() bool { return r.head.Shelved().Records == 0 })
	})
}

func TestAPausedShelfCostsOnlyTheFirstSearchesAWait(t *testing.T) {
	inRig(t, 4, 10, func(r *rig) {
		r.fill(1500)
		r.change(2, func(m *machine) { m.paused = true })
		began := time.Now()
		if r.compare(200); time.Since(began) > 200*time.Millisecond || r.head.Shelves().Stats.Hedges.Load() == 0 {
			r.Errorf("200 searches took %v", time.Since(began))
		}
	})
}

func TestAPageGoesToFewShelves(t *testing.T) {
	inRig(t, 16, 0, func(r *rig) {
		r.fill(6000)
		snap, calls := r.head.Snapshot(), &r.head.Shelves().Stats.Calls
		defer snap.Release()
		before := calls.Load()
		var found store.Result
		r.must(snap.Search(&found, query.All(), query.Page{Limit: 1}, store.Fetch{Hits: 1, Bytes: 1 << 20}, nil))
		if made := calls.Load() - before; made > 10 {
			r.Errorf("it made %d calls", made)
		}
	})
}

func TestShelvesAreAddedAndRetiredAndCopiesKeptInDifferentSites(t *testing.T) {
	inRig(t, 3, 10, func(r *rig) {
		r.fill(2000)
		r.addShelf("far")
		r.addShelf("far")
		r.settings.Shelves[0].Retired = true
		r.must(r.settings.Save(r.home))
		r.eventually("the shelf is retired", func() bool { r.compare(1); return r.shelver.Status().Shelves[0].State == "retired" })
		r.settle()
		t, status := r.head.Shelved(), r.shelver.Status()
		for _, seg := range t.Segments {
			if t.Shelves[seg.Copies[0]].Site == t.Shelves[seg.Copies[1]].Site {
				r.Errorf("both copies of a segment are in one site: %v", seg.Copies)
			}
		}
		for _, one := range status.Shelves[1:] {
			if even := len(t.Segments) / 2; one.Segments < even-1 || one.Segments > even+1 || len(r.files(0)) > 0 {
				r.Errorf("the shelves are uneven, or the retired one has %v: %+v", r.files(0), status.Shelves)
			}
		}
	})
}

func TestEarlierSettingsUndoNothing(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.settings.Edition = 2
		r.must(r.settings.Save(r.home))
		r.fill(10)
		r.settings.Edition, r.settings.Copies, r.settings.Shelves[0].Addr = 1, 1, "former:1"
		r.must(r.settings.Save(r.home))
		r.crash()
		if r.settle(); r.head.Shelved().Copies != 2 || r.head.Shelved().Shelves[0].Addr != "m0:1" || len(r.shelver.Status().Problems) != 1 {
			r.Errorf("the setup is now %+v", r.head.Shelved().Setup)
		}
	})
}

func TestNoFileIsDroppedAboveTheFloor(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(10)
		r.floor.Store(r.head.Seq())
		first := r.files(0)[0]
		for i := range 5 {
			r.apply(store.Op{Kind: store.Delete, ID: fmt.Sprint("r", i)})
		}
		if time.Sleep(2 * time.Minute); len(r.files(0)) != 2 {
			r.Fatalf("the shelf has %v", r.files(0))
		}
		r.floor.Store(math.MaxUint64)
		r.eventually("the file goes", func() bool { return !slices.Contains(r.files(0), first) })
	})
}

func TestAHeadThatHasLostItsLogLeavesTheShelvesTheirFiles(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		before := r.files(0)
		r.stop()
		r.disks = [2]*vfs.Mem{vfs.NewMem(), vfs.NewMem()}
		r.start()
		if time.Sleep(2 * time.Minute); !slices.Equal(r.files(0), before) {
			r.Errorf("the shelf has %v of %v", r.files(0), before)
		}
	})
}

func TestAPurgeReachesEveryCopyAndWaitsForAShelfThatIsDown(t *testing.T) {
	inRig(t, 3, 0, func(r *rig) {
		r.fill(300)
		var before []string
		for i := range r.shelves {
			before = append(before, r.files(i)...)
		}
		for i := 0; i < 300; i += 5 {
			r.apply(store.Op{Kind: store.Delete, ID: fmt.Sprint("r", i)})
		}
		r.stopShelf(0)
		asked := r.head.Seq()
		r.must(store.PurgeShelves.Ask(r.disks[0]))
		done := func() bool { return r.head.Shelved().PurgeDone > asked }
		if time.Sleep(2 * time.Minute); done() {
			r.Fatal("the purge has ended without a shelf")
		}
		r.crash()
		r.startShelf(0)
		r.eventually("the purge ends", done)
		for i := range r.shelves {
			if slices.ContainsFunc(r.files(i), func(name string) bool { return slices.Contains(before, name) }) || r.head.Shelved().Dead > 0 {
				r.Errorf("shelf %d has a file from before", i)
			}
		}
		r.ship()
		r.compare(30)
	})
}

// A mirror is purged after the shelves, and may lead meanwhile.
func TestAnUnpurgedHeadHandsNoDeletedWordsToPurgedShelves(t *testing.T) {
	inRig(t, 2, 2000, func(r *rig) {
		const secret = "the name of a witness"
		var writes, deletes []store.Op
		for i := range 2000 {
			id, text := fmt.Sprint("r", r.serial), ""
			if i%4 == 0 {
				text, deletes = secret, append(deletes, store.Op{Kind: store.Delete, ID: id})
			}
			writes = append(writes, store.Op{Record: r.record(id, text)})
		}
		holdsSecret := func(disk *vfs.Mem) bool {
			return slices.ContainsFunc(disk.Names(), func(name string) bool {
				content, _ := vfs.ReadFile(disk, name)
				return strings.HasSuffix(name, ".seg") && bytes.Contains(content, []byte("witness"))
			})
		}
		r.apply(writes...)
		r.settle()
		r.apply(deletes...)
		asked := r.head.Seq()
		r.must(store.PurgeShelves.Ask(r.disks[0]))
		r.eventually("the purge ends", func() bool { return r.head.Shelved().PurgeDone > asked })
		if !holdsSecret(r.disks[0]) {
			r.Fatal("the head has nothing to leak")
		}
		r.settings.HeadRecords = 0
		r.must(r.settings.Save(r.home))
		if r.settle(); holdsSecret(r.shelves[0].data) {
			r.Error("a shelf has got deleted words")
		}
	})
}

func (r *rig) offer(i int, load string) []store.Op {
	var ops []store.Op
	var records []*record.Record
	for range 100 {
		records = append(records, r.record(fmt.Sprint("r", r.serial), ""))
		ops = append(ops, store.Op{Record: records[len(records)-1]})
	}
	r.must(server.Offer(r.shelves[i].data, fmt.Sprint(load, ".", r.serial), func(w io.Writer) error {
		_, err := index.Write(w, records, nil)
		return err
	}))
	return ops
}

func TestOnlyAnArchiveWithNoOtherRecordsAdoptsALoadAndOnlyOnce(t *testing.T) {
	inRig(t, 3, 1000, func(r *rig) {
		for i := range 6 {
			_, err := r.twin.Apply(r.offer(i%3, "first"))
			r.must(err)
		}
		unadopted := r.shelves[0].data.Clone()
		r.settle()
		r.compare(30)
		for i := range 50 {
			r.apply(store.Op{Kind: store.Delete, ID: fmt.Sprint("r", i)})
		}
		time.Sleep(time.Minute)
		r.swapDisk(0, unadopted)
		r.offer(1, "second")
		r.settle()
		r.apply(store.Op{Record: r.record("written", "")})
		r.offer(2, "first")
		time.Sleep(time.Minute)
		if r.compare(30); r.shelver.Status().Offered != 2 || len(r.shelver.Status().Problems) != 2 {
			r.Errorf("%+v", *r.shelver.Status())
		}
	})
}

func TestWritesGiveWayOnlyToAStepThatMovesRecords(t *testing.T) {
	inRig(t, 2, 100, func(r *rig) {
		r.fill(1)
		r.shelver.Close()
		s := r.open(store.Config{FS: r.disks[0].Clone(), Clock: func() clock.Instant { return clock.Instant{Mono: r.Now()} }})
		want := func(op store.Op, wanted error) {
			r.Helper()
			batch, err := s.Prepare([]store.Op{op}, math.MaxInt)
			r.must(err)
			if _, err = s.Propose(batch, 1, 1); !errors.Is(err, wanted) {
				r.Fatalf("got %v, want %v", err, wanted)
			}
		}
		step := func(step layout.Step) store.Op {
			return store.ShelvingOp(step, func(*store.Snapshot) (*layout.Change, error) { return &layout.Change{}, nil })
		}
		write := store.Op{Record: r.record("r", "")}
		want(write, nil)
		want(step(layout.Move), nil)
		want(write, nil)
		if want(step(layout.Forget), store.ErrWait); s.TouchesID("other") {
			r.Error("a move holds reads up")
		}
		want(step(layout.Merge), store.ErrWait)
		r.must(errors.Join(s.Sync(), s.Show(s.Last())))
		want(write, store.ErrWait)
		time.Sleep(time.Second) // the merge has given up
		want(write, nil)
		r.must(errors.Join(s.Sync(), s.Show(s.Last())))
		want(step(layout.Merge), nil)
		want(write, store.ErrWait)
	})
}

func TestTheEntriesOfEachShelvedSegmentComeFromAShelfThatIsUp(t *testing.T) {
	inRig(t, 4, 0, func(r *rig) {
		r.fill(1000)
		snap, records := r.head.Snapshot(), 0
		defer snap.Release()
		for i, source := range snap.Summaries() {
			if i == 3 { // it has begun on a later one
				r.stopShelf(2)
			}
			r.must(source.Runs(0, func(run terms.Run) error { records += int(run.Records()); return nil }))
		}
		if records != 1000 {
			r.Errorf("the runs have %d records", records)
		}
	})
}
