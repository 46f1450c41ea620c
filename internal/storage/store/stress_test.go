package store

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/testing/seeded"
)

// The stress tests run real goroutines, so a seed repeats only their draws. A failure names it, the limits and the batch.
var stressFor = flag.Duration("stress", time.Second, "how long each stress test runs")

// rig says what a stress test runs on.
type rig struct {
	ids      int
	followed bool // a second store follows the first
}

func TestStressFewRecords(t *testing.T) { stress(t, rig{ids: 200}) }

// Only segments of thousands of records keep memos and tallies.
func TestStressManyRecords(t *testing.T) { stress(t, rig{ids: 12_000}) }

// stress runs a store through life after life. In each, writers, readers, maintainers, copies, power cuts
// and disk errors race one another and Close. Then all that they saw is judged by the acknowledged order.
func stress(t *testing.T, rig rig) {
	t.Parallel()
	counts := map[string]int{}
	defer func() { t.Log(counts) }()
	for end := time.Now().Add(*stressFor); time.Now().Before(end) && !t.Failed(); {
		rig.round(t, end, counts)
	}
}

// round is some lives of one store.
func (rig rig) round(t *testing.T, end time.Time, counts map[string]int) {
	dice, report := seeded.Roll(t)
	defer report()
	last := sight{found: state{}, disks: []*vfs.Mem{vfs.NewMem()}}
	for i := 0; i < 8 && time.Now().Before(end) && !t.Failed(); i++ {
		l := &life{t: t, dice: dice, rig: rig, base: last, faulty: dice.IntN(2) == 0, limits: tinyLimits(dice, rig.ids)}
		l.live()
		last = l.judge(counts)
	}
}

// tinyLimits draws limits under which every few writes need a flush, a merge or a wait.
func tinyLimits(dice seeded.Dice, ids int) limits {
	buffer := 1 << (10 + dice.IntN(4))
	return limits{
		buffer: buffer, backlog: buffer << dice.IntN(3), bulk: 512 << dice.IntN(4), spill: 1 + dice.IntN(8),
		segment: max(ids*(1+dice.IntN(8))/2>>(3*dice.IntN(2)), 4), bytes: 64 << (10 + dice.IntN(10)), tiny: 4, tail: 1 << (10 + dice.IntN(8)),
	}
}

// state is the live records by id.
type state map[string]*record.Record

// call is one Apply. It ran between two ticks of the life's clock, and two sequence numbers.
type call struct {
	ops                         []Op
	start, end, before, at, seq uint64
	err                         error
}

func (c call) refused() bool { return Refused(c.err) }

// sight is what a reader saw, or what was left on disks.
type sight struct {
	what              string
	start, least, seq uint64
	check             func(want state, written map[string]uint64) error // for a snapshot
	disks             []*vfs.Mem                                        // for a crash, or the end
	copied            vfs.FS
	found             state
}

// life is one store from its opening to its Close, with all that was seen of it.
type life struct {
	dice seeded.Dice // only for the goroutine of the test
	rig
	copy         copyOf
	t            *testing.T
	limits       limits
	base         sight
	faulty       bool
	s            *Store
	clock        atomic.Uint64
	odds, mapped atomic.Int64 // of a disk error, in 100; mappings now open
	calls        list[call]
	sights       list[sight]
}

type list[T any] struct {
	sync.Mutex
	all []T
}

func (l *list[T]) add(v T) { l.Lock(); l.all = append(l.all, v); l.Unlock() }

// pause sleeps now and then, which varies the order in which goroutines take their locks.
func pause() {
	if rand.IntN(12) == 0 {
		time.Sleep(rand.N(300 * time.Microsecond))
	}
}

// strictFS wipes a mapping when it is closed, as munmap would.
type strictFS struct {
	vfs.FS
	mapped *atomic.Int64
}

type strictMapping struct {
	vfs.Mapping
	data   []byte
	mapped *atomic.Int64
}

func (d strictFS) Map(name string) (vfs.Mapping, error) {
	pause()
	m, err := d.FS.Map(name)
	if err != nil {
		return nil, err
	}
	d.mapped.Add(1)
	return strictMapping{m, slices.Clone(m.Bytes()), d.mapped}, nil
}

func (m strictMapping) Bytes() []byte              { return m.data }
func (m strictMapping) Scattered() ([]byte, error) { return m.data, nil }
func (m strictMapping) Close() error               { clear(m.data); m.mapped.Add(-1); return nil }

// live opens the store, lets the workers race for a moment, and closes it.
func (l *life) live() {
	dir := l.base.disks[0]
	l.s = l.open(strictFS{dir, &l.mapped}, "start")
	if seq, found := l.contents(l.s); seq != l.base.seq || !maps.EqualFunc(found, l.base.found, func(a, b *record.Record) bool { return text(a) == text(b) }) {
		l.t.Fatalf("a second opening finds other records, at batch %d after %d", seq, l.base.seq)
	}
	if l.base.seq == 0 && l.ids > 1000 {
		l.apply(upserts(l.dice.Fork(), "r", l.ids/2))
	}
	defer l.hookDisks()()
	var workers sync.WaitGroup
	var over atomic.Bool
	l.startWork(dir, func(n int, gap time.Duration, step func(*rand.Rand)) {
		for range n {
			r := l.dice.Fork()
			workers.Go(func() {
				for ; !over.Load(); time.Sleep(rand.N(gap)) {
					step(r)
				}
			})
		}
	})
	time.Sleep(l.dice.Under(300 * time.Millisecond))
	if l.dice.IntN(2) == 0 { // otherwise Close meets the store at work
		over.Store(true)
		workers.Wait()
		l.heal()
		l.faulty = false // a store must recover without a restart
		l.apply(upserts(l.dice.Fork(), "r", 1))
		stuck := time.AfterFunc(15*time.Second, func() { panic("Maintain never runs out of work") })
		settle(l.t, l.s)
		stuck.Stop()
	}
	l.allow("Close", l.s.Close())
	over.Store(true)
	workers.Wait()
	l.heal()
	l.copy.close()
	l.sights.add(sight{what: "reopen", start: l.clock.Add(1), least: l.s.Seq(), disks: l.base.disks})
	if n := l.mapped.Load(); n != 0 {
		l.t.Errorf("%d mappings outlive the store", n)
	}
}

// hookDisks makes steps of I/O slow, and fail at the life's odds: all of them, or those of one kind.
func (l *life) hookDisks() (unhook func()) {
	only := []vfs.Op{"", "", "", vfs.OpSync, vfs.OpRename, vfs.OpSyncDir, vfs.OpWrite}[l.dice.IntN(7)]
	for _, disk := range l.base.disks {
		disk.SetHook(func(op vfs.Op, _ string) error {
			if pause(); rand.Int64N(100) < l.odds.Load() && (only == "" || only == op) {
				return syscall.EIO
			}
			return nil
		})
	}
	return func() {
		for _, disk := range l.base.disks {
			disk.SetHook(nil)
		}
	}
}

// startWork calls run for each kind of worker, with how many there are and the longest pause between their steps.
func (l *life) startWork(dir vfs.FS, run func(n int, gap time.Duration, step func(*rand.Rand))) {
	run(2+l.dice.IntN(7), 200*time.Microsecond, func(r *rand.Rand) { l.apply(l.batch(r)) })
	run(l.dice.IntN(3), time.Millisecond, func(*rand.Rand) { _, err := l.s.Maintain(); l.allow("Maintain", err) })
	run(l.dice.IntN(2), 5*time.Millisecond, func(*rand.Rand) { _, err := l.s.Tidy(); l.allow("Tidy", err) })
	run(3, 4*time.Millisecond, l.read)
	run(1, 40*time.Millisecond, func(*rand.Rand) {
		l.sights.add(sight{what: "crash", start: l.clock.Add(1), least: l.s.Seq(), disks: crashed(l.base.disks)})
	})
	run(1, 30*time.Millisecond, func(r *rand.Rand) {
		start, least, dst := l.clock.Add(1), l.s.Seq(), vfs.NewMem()
		if _, err := Copy(dst, strictFS{dir, &l.mapped}, nil); err != nil {
			l.t.Errorf("Copy: %v", err)
			return
		}
		l.sights.add(sight{what: "copy", start: start, least: least, copied: dst.Crash(r.Uint64())})
	})
	if l.copy.life = l; l.followed {
		run(1, 500*time.Microsecond, l.copy.step)
		run(1, time.Millisecond, l.copy.maintain)
	}
	if l.faulty {
		run(1, 10*time.Millisecond, func(r *rand.Rand) {
			l.heal()
			if disk, n := l.base.disks[0], r.IntN(5); n == 0 {
				disk.SetCapacity(disk.Used() + 1 + r.Int64N(40<<10))
			} else if n <= 2 {
				l.odds.Store([]int64{3, 20, 60, 100}[r.IntN(4)])
			}
		})
	}
}

func (l *life) open(dir vfs.FS, what string) *Store {
	s, err := open(Config{FS: dir, Archive: "a", Wake: pause, Mirrored: l.followed, Spare: Spare{Merges: l.dice.IntN(3), GiveWay: pause}}, l.limits)
	if err != nil {
		l.t.Fatalf("%s: %v", what, err)
	}
	return s
}

func (l *life) heal() {
	l.odds.Store(0)
	for _, disk := range l.base.disks {
		disk.SetCapacity(0)
	}
}

// allow fails the test on an error that the faults of this life do not explain.
func (l *life) allow(what string, err error) {
	is := func(want error) bool { return errors.Is(err, want) }
	byDisk := l.faulty && (is(syscall.EIO) || is(syscall.ENOSPC))
	byClose := l.s.closed.Load() && (is(ErrClosed) || is(ErrStopped))
	if err != nil && !byDisk && !byClose {
		l.t.Errorf("%s: %v", what, err)
	}
}

func (l *life) batch(r *rand.Rand) []Op {
	n, kinds, ids := 1+r.IntN(3), []OpKind{Upsert, Upsert, Insert, Replace, Delete}, []int{8, l.ids, l.ids}[r.IntN(3)]
	if r.IntN(3) == 0 {
		n, kinds = 4+r.IntN(25), kinds[:1]
	}
	ops := make([]Op, n)
	for i := range ops {
		if ops[i] = (Op{Kind: kinds[r.IntN(len(kinds))], ID: fmt.Sprint("r", r.IntN(ids))}); ops[i].Kind != Delete {
			ops[i].Record = newRecord(r, ops[i].ID)
		}
	}
	if n > 3 && r.IntN(2) == 0 { // large, yet logged
		ops = append(ops, Op{Kind: Delete, ID: ops[0].ID})
	}
	return ops
}

func (l *life) apply(ops []Op) {
	c := call{ops: ops, start: l.clock.Add(1), before: l.s.Seq()}
	c.seq, c.err = l.s.Apply(ops)
	if c.at, c.end = l.s.Seq(), l.clock.Add(1); !c.refused() {
		l.allow("Apply", c.err)
	}
	l.calls.add(c)
}

// crashed returns what a power cut would leave.
func crashed(disks []*vfs.Mem) (left []*vfs.Mem) {
	for i, disk := range disks {
		left = append(left, disk.Crash(rand.Uint64()))
		left[i].SetCapacity(0)
	}
	return left
}
