package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/property"
)

// diary is a store with a clock, and the plain twin of its gone.
type diary struct {
	*Store
	disk *vfs.Mem
	now  clock.Instant
	model
	gone [][]string // by sequence, sorted
}

func (d *diary) open(t *testing.T, disk *vfs.Mem) {
	var err error
	d.Store, err = open(Config{FS: disk, Clock: func() clock.Instant { return d.now }}, smallLimits)
	must(t, err)
	d.disk = disk
}

// openDated returns a store whose clock stands still, so that its horizon never rises.
func openDated(t *testing.T, disk *vfs.Mem) *Store {
	d := diary{now: clock.Instant{Wall: time.Hour.Microseconds()}}
	d.open(t, disk)
	return d.Store
}

// newDiary writes five batches a day, with crashes, and returns the sequence at the end of each day.
func newDiary(t *testing.T, days int) (d *diary, ends []uint64) {
	r := rand.New(rand.NewPCG(1, 0))
	d = &diary{gone: make([][]string, 10*days)}
	d.open(t, vfs.NewMem())
	for range days {
		d.now.Wall += (24 * time.Hour).Microseconds()
		for range 5 {
			before, ops := d.model, randomBatch(r)
			slices.SortFunc(ops, func(a, b Op) int { return strings.Compare(a.ID, b.ID) })
			d.apply(t, d.Store, slices.CompactFunc(ops, func(a, b Op) bool { return a.ID == b.ID }))
			for id, body := range before.bodies {
				if d.bodies[id] != body {
					d.gone[d.seq] = append(d.gone[d.seq], id)
				}
			}
			slices.Sort(d.gone[d.seq])
			if r.IntN(3) > 0 {
				settle(t, d.Store)
			} else {
				d.open(t, d.disk.Crash(r.Uint64()))
			}
		}
		ends = append(ends, d.seq)
	}
	return d, ends
}

func (d *diary) check(t *testing.T, after uint64) error {
	t.Helper()
	got := make([][]string, len(d.gone))
	err := d.Gone(after, func(seq uint64, _ property.Audience, id []byte) bool {
		got[seq] = append(got[seq], string(id))
		slices.Sort(got[seq])
		return true
	})
	if want := append(make([][]string, after+1), d.gone[after+1:]...); err == nil && fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("after %d the gone are %v, want %v", after, got, want)
	}
	return err
}

func TestTheGoneAreRememberedForAMonthAndInCopies(t *testing.T) {
	d, ends := newDiary(t, 50)
	copied := vfs.NewMem()
	_, err := Copy(copied, d.disk, nil)
	must(t, err)
	for _, disk := range []*vfs.Mem{d.disk.Crash(1), copied} {
		d.open(t, disk)
		for day, end := range ends {
			if err, age := d.check(t, end), len(ends)-1-day; age <= 31 && err != nil || age > 33 && !errors.Is(err, ErrForgotten) {
				t.Errorf("the changes of the last %d days: %v", age, err)
			}
		}
	}
	if lists := d.current.Load().past.lists; len(lists) > 8 {
		t.Errorf("small lists were not joined: %v", lists)
	}
}

func TestAPurgeOrALostListRaisesTheHorizon(t *testing.T) {
	d, _ := newDiary(t, 10)
	sound, first := d.disk.Crash(1), d.current.Load().past.lists[:1]
	must(t, d.disk.FlipBit(goneNames(first)[0], 100))
	if err := d.check(t, 0); !errors.Is(err, ErrForgotten) || d.check(t, first[0].last) != nil {
		t.Errorf("with the first list damaged: %v", err)
	}

	d.open(t, sound)
	must(t, d.Purge(AllChanges, func() bool { return false }))
	d.open(t, sound.Crash(1))
	last := d.seq
	for d.gone[last] == nil {
		last--
	}
	if err := d.check(t, last-1); !errors.Is(err, ErrForgotten) || d.check(t, last) != nil || strings.Contains(fmt.Sprint(sound.Names()), goneSuffix) {
		t.Errorf("after a purge: %v, with the files %v", err, sound.Names())
	}
}
