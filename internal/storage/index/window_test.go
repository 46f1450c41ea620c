package index

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
)

// useCache has the segments that the test opens share a cache of that many pages.
func useCache(t testing.TB, pages int64) *pagecache.Cache {
	c := pagecache.New(pages * pageBytes)
	setFor(t, &pageCache, func() *pagecache.Cache { return c })
	return c
}

// onDisk is a real file of which the kernel has nothing in memory.
type onDisk struct{ vfs.DiskMapping }

func (onDisk) Resident(_, _ uint64) []byte { return nil }

func openOnDisk(t testing.TB, file []byte) *Segment {
	dir := vfs.OS(t.TempDir())
	must(0, vfs.WriteFile(dir, "segment", file))
	mapping := must(dir.Map("segment"))
	t.Cleanup(func() { mapping.Close() })
	return must(Open(onDisk{mapping.(vfs.DiskMapping)}))
}

// Searches take frames from under one another, and some give up while they wait.
func TestSearchesThroughATinyCacheAgreeWithAScan(t *testing.T) {
	m, a := newMaker(31), new(archive)
	c := useCache(t, 48)
	var parts []Part
	for _, docs := range []int{12_000, 2000} {
		parts = append(parts, Part{Source: openOnDisk(t, a.write(m.records(docs), nil))})
	}
	var workers sync.WaitGroup
	var gaveUp atomic.Int64
	for seed := range uint64(4) {
		workers.Go(func() {
			for m, n := newMaker(seed), 0; n < 40; n++ {
				q, p := m.query(a.records[0])
				polls := m.IntN(4)
				if got, err := Search(parts, ownArchive, q, p, func() bool { polls--; return polls < 0 }); errors.Is(err, ErrStopped) {
					gaveUp.Add(1)
				} else {
					a.check(t, q, p, must(got, err))
				}
				a.check(t, q, p, must(Search(parts, ownArchive, q, p, nil)))
			}
		})
	}
	if workers.Wait(); gaveUp.Load() == 0 || c.Stats().Reads == 0 {
		t.Errorf("%d searches gave up, and %+v", gaveUp.Load(), c.Stats())
	}
}

func TestASearchRestoresAPageThatTheDiskGivesWrong(t *testing.T) {
	a := new(archive)
	sound := a.write(newMaker(34).records(700), nil)
	useCache(t, 256)
	alarms := 0
	for at := 0; at < int(a.parts[0].Source.(*Segment).layout.Body); at += 3 * pageBytes {
		damaged := slices.Clone(sound)
		damaged[at+100]++
		s := openOnDisk(t, damaged)
		s.OnDamage(func() { alarms++ })
		must(0, searchAndRead(t, a, s, &query.Query{}, query.Page{Limit: 700}))
	}
	if alarms == 0 {
		t.Error("no search met the damage")
	}
}

// A real file is spoilt and mended all the while that it is searched, through a cache that holds next to nothing.
func TestDamageDuringASearchIsNeverAWrongAnswer(t *testing.T) {
	a, dir := new(archive), t.TempDir()
	sound := a.write(newMaker(32).records(2000), nil)
	file := must(os.Create(filepath.Join(dir, "segment")))
	defer file.Close()
	must(file.Write(sound))
	mapping := must(vfs.OS(dir).Map("segment"))
	defer mapping.Close()
	useCache(t, 8)
	s := must(Open(mapping))
	var alarms, answers atomic.Int64
	s.OnDamage(func() { alarms.Add(1) })

	var workers sync.WaitGroup
	busy := func() bool { return (alarms.Load() < 300 || answers.Load() < 300) && !t.Failed() }
	workers.Go(func() {
		for m := newMaker(33); busy(); {
			at := m.IntN(int(s.layout.Body) - 64)
			must(file.WriteAt(le.AppendUint64(nil, m.Uint64()), int64(at)))
			must(file.WriteAt(sound[at:at+8], int64(at)))
		}
	})
	for seed := range uint64(3) {
		workers.Go(func() {
			for m := newMaker(seed); busy(); {
				q, p := m.query(a.records[0])
				if err := searchAndRead(t, a, s, q, p); err == nil {
					answers.Add(1)
				} else if !errors.Is(err, ErrCorrupt) {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
}

func TestIDsAreFoundThroughTheCacheEvenIfTheirFilterIsDamaged(t *testing.T) {
	a := new(archive)
	file := a.write(newMaker(35).records(5000), nil)
	useCache(t, 16)
	for _, spoilt := range []bool{false, true} {
		if sound := a.parts[0].Source.(*Segment); spoilt {
			clear(file[sound.idFilterAt+pageBytes:][:cacheLine])
		}
		s, alarms := openOnDisk(t, file), atomic.Int64{}
		s.OnDamage(func() { alarms.Add(1) })
		for want := 0; want < len(a.records[0]); want += 7 {
			id := a.records[0][want].ID
			if doc, ok, err := lookup(s, id); !ok || int(doc) != want || err != nil {
				t.Fatalf("%s is at %d, %v, %v", id, doc, ok, err)
			}
			if _, ok, err := lookup(s, id+" not"); ok || err != nil {
				t.Fatalf("an absent id: %v, %v", ok, err)
			}
		}
		if alarms.Load() > 0 != spoilt {
			t.Errorf("%d alarms, where damage is %v", alarms.Load(), spoilt)
		}
	}
}

func TestManyIDsAreFoundInAFewRounds(t *testing.T) {
	a := new(archive)
	c := useCache(t, 4000)
	s := openOnDisk(t, a.write(newMaker(39).records(20_000), nil))
	for _, doc := range []uint32{0, 7000, 14_000} { // which makes the cache cold
		must(s.AppendBody(nil, doc))
	}
	var ids []Key
	for doc := 0; doc < s.Len(); doc += 500 {
		ids = append(ids, NewKey(a.records[0][doc].ID))
	}
	found, before := 0, c.Stats().Waits
	must(0, FindIDs([]Part{{Source: s}}, ids, func(id, _ int, doc uint32) { found += int(bit(int(doc) == 500*id)) }))
	if rounds := c.Stats().Waits - before; found != len(ids) || rounds > uint64(len(ids))/2 {
		t.Errorf("%d of %d were found, in %d rounds", found, len(ids), rounds)
	}
}
