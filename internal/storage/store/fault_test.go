package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/shelf"
)

// At every step of I/O a copy of the disk loses power and is reopened. With odd
// seeds the steps also fail at random, and the process restarts now and then.
func TestCrashAtEveryStep(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if seed >= 2 && testing.Short() {
				t.Skip("the first seeds are enough for the race detector")
			}
			t.Parallel()
			r, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
			allowed := []model{{}} // the acknowledged state, then any that a refused batch may yet bring
			var copies []model     // what the disk has shown since the last restart or acknowledgement
			var s *Store
			var numbers spentNumbers
			var owed uint64 // the least number that a refusal may have: the next after a failed batch, or after a crash
			disk.SetHook(func(op vfs.Op, name string) error {
				copies = append(copies, wantState(t, mustOpen(t, disk.Crash(r.Uint64())), allowed...))
				numbers.watch(s, op, name)
				if seed%2 == 1 && r.IntN(25) == 0 {
					return syscall.EIO
				}
				return nil
			})
			for range 120 {
				for s == nil {
					var err error
					if s, err = open(Config{FS: disk, Archive: "a"}, smallLimits); !errors.Is(err, syscall.EIO) {
						must(t, err)
						allowed, copies, numbers = []model{wantState(t, s, allowed...)}, nil, spentNumbers{}
						if owed = s.Seq() + 1; s.Seq() == 0 {
							owed = s.owed // which depends on whether an earlier attempt made the first log
						}
					}
				}
				ops := randomBatch(r)
				skipped := allowed[0] // once an empty batch has taken the number of a failed one
				skipped.seq = max(skipped.seq, numbers.spent)
				next, want := skipped.after(ops)
				if want != nil {
					next.seq = max(next.seq, owed)
				}
				allowed = append(allowed, skipped, next)
				switch _, err := s.Apply(ops); {
				case errors.Is(err, want):
					if slices.ContainsFunc(copies, func(c model) bool { return c.seq >= next.seq && !c.equal(next) }) {
						t.Fatalf("a copy of the disk would pass for holding batch %d", next.seq)
					}
					allowed, copies = []model{next}, nil
				case errors.Is(err, syscall.EIO):
					if s.Seq() == skipped.seq {
						allowed[0] = skipped
					}
					if want == nil && numbers.spent == next.seq {
						owed = next.seq + 1
					}
				default:
					t.Fatalf("got %v, want %v", err, want)
				}
				for range r.IntN(3) {
					if _, err := s.Maintain(); !errors.Is(err, syscall.EIO) {
						must(t, err)
					}
				}
				wantState(t, s, allowed[0])
				if r.IntN(20) == 0 {
					s = nil
				}
			}
		})
	}
}

// spentNumbers tells from the disk's steps alone which sequence number a lone writer last sent to the log.
type spentNumbers struct {
	spent uint64
	blank string // the file that was just made; a log's first write is its header
}

func (n *spentNumbers) watch(s *Store, op vfs.Op, name string) {
	if s != nil && op == vfs.OpWrite && strings.HasSuffix(name, logSuffix) && name != n.blank {
		n.spent = s.Seq() + 1
	}
	if n.blank = ""; op == vfs.OpCreate {
		n.blank = name
	}
}

func TestFullDiskRefusesWritesUntilSpaceReturns(t *testing.T) {
	for seed := range uint64(8) {
		disk, m := filled(t, seed)
		r, s := rand.New(rand.NewPCG(seed, 1)), mustOpen(t, disk)
		var numbers spentNumbers
		disk.SetHook(func(op vfs.Op, name string) error {
			numbers.watch(s, op, name)
			return nil
		})
		disk.SetCapacity(disk.Used() + r.Int64N(50<<10))
		for i, refusals := 0, 0; refusals < 10; i++ {
			ops := upserts(r, fmt.Sprint("n", i, "-"), 1+r.IntN(15))
			if _, err := s.Apply(ops); errors.Is(err, syscall.ENOSPC) {
				refusals++
			} else {
				must(t, err)
				m, _ = m.after(ops)
			}
			if _, err := s.Maintain(); !errors.Is(err, syscall.ENOSPC) {
				must(t, err)
			}
		}
		wantState(t, s, m)
		wantState(t, mustOpen(t, disk.Crash(seed)), m)

		disk.SetCapacity(0)
		m.seq = max(m.seq, numbers.spent)
		m.apply(t, s, upserts(r, "later", 3))
		settle(t, s)
		wantState(t, mustOpen(t, disk.Crash(seed)), m)
	}
}

// badPage is a disk on which one page of one file cannot be read.
type badPage struct {
	vfs.FS
	name string
	at   int64
}

func (d badPage) OpenRead(name string) (vfs.File, error) {
	f, err := d.FS.OpenRead(name)
	if err == nil && name == d.name {
		f = badFile{f, d.at}
	}
	return f, err
}

type badFile struct {
	vfs.File
	at int64
}

func (f badFile) ReadAt(p []byte, at int64) (int, error) {
	if at < f.at+4096 && f.at < at+int64(len(p)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func TestAnUnreadablePageOfTheLogIsDamage(t *testing.T) {
	r, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
	s, err := Open(Config{FS: disk})
	must(t, err)
	var m model
	for i := range 30 { // a sector each, after the header's
		m.apply(t, s, upserts(r, fmt.Sprint(i, "-"), 1))
	}
	must(t, disk.Remove(spareOf(fileName(s.wal.logs[0], logSuffix))))
	bad := badPage{disk, fileName(s.wal.logs[0], logSuffix), 8192}
	if _, err := Open(Config{FS: bad}); !errors.Is(err, vfs.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
	if reach, err := ReadReach(bad); reach.Last != m.seq || err != nil {
		t.Errorf("the log reaches %+v, %v", reach, err)
	}
	_, err = Salvage(bad, shelf.Access{}, nil)
	must(t, err)
	for i := 15; i < 23; i++ { // those on the page
		delete(m.bodies, fmt.Sprint(i, "-0"))
	}
	wantState(t, mustOpen(t, bad), m)
}

func TestDamageIsAnErrorOrHarmless(t *testing.T) {
	t.Parallel()
	disk, want := filled(t, 1)
	r := rand.New(rand.NewPCG(1, 2))
	check := func(damaged *vfs.Mem, what string) (found bool) {
		s, err := open(Config{FS: damaged, Archive: "a"}, smallLimits)
		var got model
		if err == nil {
			got, err = readStore(s)
		}
		if err == nil && !got.equal(want) || err != nil && !errors.Is(err, vfs.ErrCorrupt) {
			t.Fatalf("%s: %d records of %d, %v", what, len(got.bodies), len(want.bodies), err)
		}
		return err != nil
	}
	for _, name := range disk.Names() {
		lacking := disk.Clone()
		must(t, lacking.Remove(name))
		if !check(lacking, "no "+name) && !IsSpare(name) {
			t.Errorf("the loss of %s went unseen", name)
		}
		for range 60 {
			rotten, bit := disk.Clone(), r.Uint64()
			must(t, rotten.FlipBit(name, bit))
			if !check(rotten, fmt.Sprint(name, " bit ", bit)) && !IsSpare(name) && !strings.HasSuffix(name, logSuffix) && !strings.HasSuffix(name, segmentSuffix) {
				t.Errorf("bit %d of %s went unseen", bit, name)
			}
		}
	}
}

// The hook runs between a merge's or a flush's start and its swap.
func TestDeletesDuringMergesStayDeleted(t *testing.T) {
	r, disk := rand.New(rand.NewPCG(3, 0)), vfs.NewMem()
	s := mustOpen(t, disk)
	var m model
	for round := range 30 {
		m.apply(t, s, upserts(r, fmt.Sprint(round, "-"), 5+r.IntN(20)))
		disk.SetHook(func(op vfs.Op, name string) error {
			if id := fmt.Sprint(r.IntN(round+1), "-", r.IntN(5)); op == vfs.OpSync && strings.HasSuffix(name, segmentSuffix) {
				m.apply(t, s, []Op{{Kind: Delete, ID: id}})
			}
			return nil
		})
		settle(t, s)
		disk.SetHook(nil)
		wantState(t, s, m)
		wantState(t, mustOpen(t, disk.Crash(r.Uint64())), m)
	}
	if s.Stats().Merges == 0 {
		t.Fatal("nothing was merged")
	}
}

func FuzzDecoders(f *testing.F) {
	disk, _ := filled(f, 1)
	body, err := vfs.Load(disk, catalogueName, catalogueFormat)
	must(f, err)
	f.Add(body)
	w := write{changes: []change{{id: "a", had: publicRecord}}, staged: Staged{Size: 1}, replacing: []replacing{{publicRecord, []uint32{1, 5}}}}
	e := logged{entry.Entry{Seq: 1, Kind: kindWrite, Body: w.appendBody(nil)}, 3}
	f.Add(wire.AppendBytes(wire.AppendBool(appendNumbers(nil, 1, 3, 1, 1), true), "a")) // the same as a released frame
	f.Add(appendMark(appendEntry(appendDrop(nil, 1), &e), entry.Mark{Epoch: 1, Note: []byte("n")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := decodeCatalogue(data)
		_, releasedErr := decodeReleasedCatalogue(data)
		errs := []error{err, releasedErr, readEntries(data, func(e logged) error {
			_, err := DeletedBy(e.Entry)
			return err
		})}
		if slices.ContainsFunc(errs, func(err error) bool {
			return err != nil && !errors.Is(err, vfs.ErrCorrupt) && !errors.Is(err, vfs.ErrNewerFormat)
		}) {
			t.Fatal(errs)
		}
	})
}
