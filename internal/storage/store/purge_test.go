package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
)

// secrets returns records to take down, whose every part has a word that starts with ZQ.
func secrets(r *rand.Rand, prefix string, n int) (writes, deletes []Op) {
	for i := range n {
		id := fmt.Sprint(prefix, "-ZQID-", i)
		rec, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z",`+
			`"title":"ZQNAME reported ZQNAME at ZQPLACE%d","keywords":["ZQTAG"],"form":"%s"}}`, id, r.IntN(3), strings.Repeat("ZQFORM 17-b/x; ", 20)))
		if err != nil {
			panic(err)
		}
		writes, deletes = append(writes, Op{Record: rec}), append(deletes, Op{Kind: Delete, ID: id})
	}
	return writes, deletes
}

// traces returns the files that show something of a secret.
func traces(t *testing.T, disk *vfs.Mem) (names []string) {
	for _, name := range disk.Names() {
		data, err := vfs.ReadFile(disk, name)
		must(t, unlessAbsent(err))
		for _, trace := range []string{"zqid", "zqname", "zqplace", "zqtag", "zqform"} {
			if bytes.Contains(bytes.ToLower(data), []byte(trace)) {
				names = append(names, name)
				break
			}
		}
	}
	return names
}

// patrolClock gives each call of Patrol a later time.
type patrolClock struct{ rounds atomic.Int64 }

func (c *patrolClock) next() time.Duration { return time.Duration(c.rounds.Add(1)) * PatrolEvery }

func awaitPurge(t *testing.T, s *Store, disk vfs.FS, clock *patrolClock) {
	t.Helper()
	for range 10_000 {
		must(t, s.Patrol(clock.next()))
		done, err := Purged(disk, AllChanges)
		if must(t, err); done {
			return
		}
		settle(t, s)
	}
	t.Fatal("the purge does not end")
}

// withDeletedSecrets returns a store whose first book was trained on secrets, and which has had more in every kind of file.
func withDeletedSecrets(t *testing.T, r *rand.Rand) (*Store, *vfs.Mem, model) {
	disk := vfs.NewMem()
	s := mustOpen(t, disk)
	var m model
	var deletes []Op
	for i, n := range []int{41, 1, 12, 1} {
		writes, gone := secrets(r, fmt.Sprint(i), n)
		m.apply(t, s, append(writes, upserts(r, fmt.Sprint("kept", i, "-"), n)...))
		for range 8 * (3 - i) {
			m.apply(t, s, randomBatch(r))
			settle(t, s)
		}
		deletes = append(deletes, gone...)
	}
	m.apply(t, s, deletes[1:])
	m.apply(t, s, []Op{{Record: newRecord(r, "replaced")}})
	m.apply(t, s, deletes[:1])
	must(t, vfs.WriteFile(disk, AsidePrefix+"00000001.seg", []byte("ZQNAME")))
	return s, disk, m
}

func TestAPurgeLeavesNoTrace(t *testing.T) {
	kinds := map[string]bool{}
	for seed := range uint64(8) {
		r, clock := rand.New(rand.NewPCG(seed, 0)), new(patrolClock)
		s, disk, m := withDeletedSecrets(t, r)
		for _, name := range traces(t, disk) {
			kinds[path.Ext(name)] = true
		}
		must(t, RequestPurge(disk, AllChanges))
		must(t, s.Patrol(clock.next()))
		for range r.IntN(6) { // the process dies on the way
			_, err := s.Maintain()
			must(t, err)
		}
		disk = disk.Crash(seed)
		s = mustOpen(t, disk)
		awaitPurge(t, s, disk, clock)
		wantState(t, s, m)
		if names := traces(t, disk.Crash(seed)); names != nil {
			t.Fatalf("seed %d: traces are left in %v", seed, names)
		}
	}
	if !kinds[logSuffix] || !kinds[segmentSuffix] {
		t.Errorf("before the purges, there were traces only in %v", kinds)
	}
}

// A bulk that failed leaves its segment, and a copy from a mirror that was cut short leaves what had arrived.
func TestAPurgeRemovesWhatNothingNames(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	s, disk, m := withDeletedSecrets(t, r)
	writes, _ := secrets(r, "failed", 20)
	settle(t, s)
	refuseInDoubt(t, disk, s, writes)
	m.seq++
	m.apply(t, s, upserts(r, "later", 1))
	must(t, vfs.WriteFile(disk, "incoming-00000099.seg", []byte("ZQNAME")))
	must(t, RequestPurge(disk, AllChanges))
	awaitPurge(t, s, disk, new(patrolClock))
	if names := traces(t, disk); names != nil {
		t.Errorf("traces are left in %v", names)
	}
	wantState(t, mustOpen(t, disk), m)
}

func TestAPurgeMayBeCutShortAtAnyStep(t *testing.T) {
	clock := new(patrolClock)
	s, disk, m := withDeletedSecrets(t, rand.New(rand.NewPCG(1, 0)))
	must(t, RequestPurge(disk, AllChanges))
	var cutShort []*vfs.Mem
	disk.SetHook(func(vfs.Op, string) error {
		cutShort = append(cutShort, disk.Crash(uint64(len(cutShort))))
		return nil
	})
	awaitPurge(t, s, disk, clock)
	disk.SetHook(nil)
	for step, disk := range cutShort {
		s := mustOpen(t, disk)
		awaitPurge(t, s, disk, clock)
		wantState(t, s, m)
		if names := traces(t, disk); names != nil {
			t.Fatalf("step %d: traces are left in %v", step, names)
		}
	}
}

// Merges alone hand a book on, so this is what a purge is for.
func TestAPhraseBookOutlivesItsRecordsUntilAPurge(t *testing.T) {
	r, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
	s := mustOpen(t, disk)
	var m model
	writes, deletes := secrets(r, "a", 41)
	m.apply(t, s, append(writes, upserts(r, "kept", 41)...))
	m.apply(t, s, deletes)
	for range 60 { // enough to replace the log
		m.apply(t, s, []Op{{Record: newRecord(r, "busy")}})
		settle(t, s)
	}
	if names := traces(t, disk); len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return path.Ext(originalOf(name)) != segmentSuffix }) {
		t.Fatalf("traces in %v; want some in segments alone", names)
	}
	must(t, RequestPurge(disk, AllChanges))
	awaitPurge(t, s, disk, new(patrolClock))
	if names := traces(t, disk); names != nil {
		t.Fatalf("traces are left in %v", names)
	}
}

func TestAPurgeRacesWritesAndMerges(t *testing.T) {
	for seed := range uint64(10) {
		s, disk, _ := withDeletedSecrets(t, rand.New(rand.NewPCG(seed, 0)))
		var others sync.WaitGroup
		var stop atomic.Bool
		for w := range uint64(3) {
			others.Go(func() {
				for r := rand.New(rand.NewPCG(seed, w+1)); !stop.Load(); {
					_, err := s.Apply(upserts(r, "r", 1+r.IntN(30)))
					if _, failed := s.Maintain(); err != nil || failed != nil {
						t.Error(err, failed)
					}
				}
			})
		}
		must(t, RequestPurge(disk, AllChanges))
		clock := new(patrolClock)
		for done := false; !done && !t.Failed(); {
			err := s.Patrol(clock.next())
			if err == nil {
				done, err = Purged(disk, AllChanges)
			}
			if err != nil {
				t.Error(err)
			}
		}
		names := traces(t, disk.Clone())
		stop.Store(true)
		if others.Wait(); names != nil {
			t.Fatalf("seed %d: traces are left in %v", seed, names)
		}
	}
}

func TestAFewLargeDeletedRecordsFreeTheirSpace(t *testing.T) {
	r, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
	s := mustOpen(t, disk)
	ops, clock := upserts(r, "r", 100), new(patrolClock)
	var m model
	for i := range 3 {
		noise := make([]byte, 50_000)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(noise)
		large, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","scan":"%x"}}`, i, noise))
		must(t, err)
		ops[i].Record = large
	}
	m.apply(t, s, ops)
	settle(t, s)
	before := s.SegmentBytes()
	m.apply(t, s, []Op{{Kind: Delete, ID: "r50"}})
	must(t, s.Patrol(clock.next()))
	if settle(t, s); s.Stats().Merges != 0 {
		t.Fatal("one small deletion caused a merge")
	}
	m.apply(t, s, []Op{{Kind: Delete, ID: "r0"}, {Kind: Delete, ID: "r1"}})
	must(t, s.Patrol(clock.next()))
	if settle(t, s); s.SegmentBytes() > before*2/3 {
		t.Errorf("%d bytes of %d are left", s.SegmentBytes(), before)
	}
	wantState(t, s, m)
}

// Nothing reads the store but the patrol, whatever file and byte go bad.
func TestTheScrubFindsAndMendsDamageWithinItsPeriod(t *testing.T) {
	r, mended := rand.New(rand.NewPCG(3, 3)), map[string]bool{}
	for round := range 40 {
		disk, m := filled(t, uint64(round%5))
		s := mustOpen(t, disk)
		settle(t, s)
		names := disk.Names()
		name := names[round/5%len(names)]
		must(t, disk.FlipBit(name, r.Uint64()))
		if _, err := Verify(disk); err == nil {
			continue // the unused end of a log
		}
		reported, start := false, time.Duration(r.Int64N(1<<60))
		for now := start; now <= start+scrubPeriod+scrubCatchUp; now += scrubCatchUp {
			err := s.Patrol(now)
			for more := true; more; {
				var failed error
				more, failed = s.Maintain()
				err = errors.Join(err, failed)
			}
			reported = reported || errors.Is(err, vfs.ErrCorrupt)
		}
		if _, err := Verify(disk); err != nil || !reported {
			t.Fatalf("%s: reported %v, and then %v", name, reported, err)
		}
		wantState(t, mustOpen(t, disk), m)
		mended[path.Ext(name)] = true
	}
	if len(mended) != 4 {
		t.Errorf("only these kinds of file were damaged: %v", mended)
	}
}
