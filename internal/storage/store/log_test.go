package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/entry"
	"tidewater/internal/summary"
)

// machine is a store that a register drives, and the plain twin of its log.
type machine struct {
	*Store
	disk         *vfs.Mem
	log, durable []model // the state after each entry, from none
	note         []byte  // as synced
	covered      int
}

func newMachine(t *testing.T) *machine {
	m := &machine{disk: vfs.NewMem(), durable: []model{{}}}
	m.crash(t, 0)
	return m
}

// crash restarts the machine, which must have every synced entry above its floor.
func (m *machine) crash(t *testing.T, seed uint64) {
	t.Helper()
	m.disk = m.disk.Crash(seed)
	m.Store, m.log, m.covered = mustOpen(t, m.disk), slices.Clone(m.durable), 0
	m.Cover(func([]*record.Record, *summary.Outlines) func() {
		m.covered++
		return func() { m.covered-- }
	})
	mark := m.Mark()
	if _, err := m.Entries(mark.Floor); err != nil || m.Last() != uint64(len(m.log)-1) || !bytes.Equal(mark.Note, m.note) {
		t.Fatalf("the log ends at %d of %d with %+v: %v", m.Last(), len(m.log)-1, mark, err)
	}
}

func (m *machine) sync(t *testing.T) {
	t.Helper()
	must(t, m.Sync())
	m.durable, m.note = slices.Clone(m.log), m.Mark().Note
}

// propose stages a large batch at the other machine first.
func (m *machine) propose(t *testing.T, other *machine, epoch uint64, ops []Op) {
	t.Helper()
	b, err := m.Prepare(ops, smallLimits.bulk)
	must(t, err)
	defer b.Release()
	if want, staged := b.Staged(); staged {
		content, err := b.Stage(epoch)
		must(t, err)
		if got, err := other.TakeStaged(epoch, content); err != nil || got != want {
			t.Fatalf("staged %v for %v: %v", got, want, err)
		}
	}
	next, want := m.log[len(m.log)-1].after(ops)
	if seq, err := m.Propose(b, epoch, 2*epoch+1); !errors.Is(err, want) || seq != next.seq {
		t.Fatalf("entry %d: got %d, %v; want %v", next.seq, seq, err, want)
	} else if err == nil {
		m.log = append(m.log, next)
	}
}

// follow makes the machine's log that of the leader.
func (m *machine) follow(t *testing.T, leader *machine) {
	t.Helper()
	keep := min(m.Last(), leader.Last())
	for m.RunOf(keep) != leader.RunOf(keep) {
		keep--
	}
	entries, err := leader.Entries(keep)
	must(t, err)
	must(t, m.Add(keep, entries, leader.Mark()))
	m.log = slices.Clone(leader.log)
}

// check compares what is shown with the twin, and wants Touches to notice whatever the pending entries change.
func (m *machine) check(t *testing.T, r *rand.Rand) (untouched bool) {
	t.Helper()
	wantState(t, m.Store, m.log[m.Seq()])
	word := fmt.Sprint("w", r.IntN(10))
	q, err := query.ParseText(word)
	must(t, err)
	if m.Seq() == m.Last() && (m.covered != 0 || m.Touches(q)) {
		t.Fatalf("with nothing pending, %d entries are covered, or one touches a search", m.covered)
	}
	if m.Seq() == m.Last() || m.Touches(q) {
		return false
	}
	matches := func(state model) (bodies []string) {
		for _, body := range state.bodies {
			if strings.Contains(body, " "+word+" ") {
				bodies = append(bodies, body)
			}
		}
		slices.Sort(bodies)
		return bodies
	}
	for _, later := range m.log[m.Seq():] {
		if !slices.Equal(matches(later), matches(m.log[m.Seq()])) {
			t.Fatalf("entry %d changes the matches of %s unnoticed", later.seq, word)
		}
	}
	return true
}

func TestTwoMachinesKeepOneLogThroughDropsAndCrashes(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 7))
			leader, other := newMachine(t), newMachine(t)
			epoch, decided, untouched := uint64(1), uint64(0), 0
			level := func() {
				other.follow(t, leader)
				leader.sync(t)
				other.sync(t)
				decided = leader.Last()
			}
			elect := func() {
				if epoch++; r.IntN(2) == 0 {
					leader, other = other, leader
				}
				must(t, leader.Add(math.MaxUint64, nil, entry.Mark{Epoch: epoch, Note: fmt.Append(nil, epoch)}))
			}
			for range 700 {
				m := []*machine{leader, other}[r.IntN(2)]
				switch r.IntN(16) {
				case 0:
					other.follow(t, leader)
				case 1, 2:
					m.sync(t)
				case 3:
					level()
				case 4, 5:
					must(t, m.Show(decided-min(decided, r.Uint64N(3))))
				case 6:
					must(t, m.Add(math.MaxUint64, nil, entry.Mark{Floor: min(leader.Seq(), other.Seq())}))
				case 7, 8:
					settle(t, m.Store)
				case 9:
					m.crash(t, r.Uint64())
					elect()
				case 10:
					m.disk.SetHook(func(vfs.Op, string) error { return syscall.EIO })
					err := m.Sync()
					if m.disk.SetHook(nil); err == nil {
						m.sync(t)
					}
					must(t, m.wal.log.DiscardFailed()) // or else a crash may keep that frame
				default:
					leader.propose(t, other, epoch, randomBatch(r))
				}
				if m.check(t, r) {
					untouched++
				}
			}
			if untouched == 0 {
				t.Error("every pending entry was said to touch every search")
			}

			elect()
			leader.propose(t, other, epoch, upserts(r, "last", 1))
			level()
			for _, m := range []*machine{leader, other} {
				must(t, errors.Join(m.Show(decided), m.Add(decided, nil, entry.Mark{Floor: decided})))
				must(t, m.Purge(AllChanges, func() bool { return false }))
				must(t, m.Close())
				wantState(t, mustOpen(t, m.disk), m.log[decided])
				if names := strings.Join(m.disk.Names(), " ") + " "; strings.Contains(names, stagedSuffix) || strings.Count(names, logSuffix+" ") != 1 {
					t.Errorf("files are left over: %s", names)
				}
			}
		})
	}
}

func TestAMendKeepsPendingEntriesAndThoseAboveTheFloor(t *testing.T) {
	r, m := rand.New(rand.NewPCG(1, 0)), newMachine(t)
	for i := range 6 {
		m.propose(t, newMachine(t), 1, upserts(r, fmt.Sprint(i%4, "-"), 1+i%2*30))
	}
	m.sync(t)
	must(t, m.Show(4))
	settle(t, m.Store)
	name := fileName(m.current.Load().lineup.segments[0].file, segmentSuffix)
	must(t, m.Close())
	file, err := vfs.ReadFile(m.disk, name)
	must(t, err)
	spoil(t, m.disk, name, len(file)-16, len(file), 0)
	if damage, err := Mend(m.disk); err != nil || len(damage) == 0 {
		t.Fatalf("mended %v: %v", damage, err)
	}
	m.crash(t, 1)
	wantState(t, m.Store, m.log[4])
	must(t, m.Show(6))
	wantState(t, m.Store, m.log[6])
}

func TestAPositionIsOnlyInTheHistoryThatMadeIt(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	disk, m := filled(t, 1)
	old, oldModel := disk.Clone(), m
	s, restored := mustOpen(t, disk), mustOpen(t, old)
	shared := s.current.Load().Position()
	m.apply(t, s, upserts(r, "a", 1))
	oldModel.apply(t, restored, upserts(r, "b", 1))
	own, other := s.current.Load().Position(), restored.current.Load().Position()
	if snap := mustOpen(t, disk.Crash(1)).current.Load(); !snap.Has(shared) || !snap.Has(own) || snap.Has(other) || own.Seq != other.Seq {
		t.Errorf("the history %v was asked for %v, %v and %v", snap.runs, shared, own, other)
	}
}

func TestAnEntryOfAnotherKindIsABarrierAndReachesTheMirror(t *testing.T) {
	const kind = 200
	var applied []string
	effects[kind] = func(_ *Store, next *Snapshot, e entry.Entry) error {
		applied = append(applied, fmt.Sprintf("%d %s", next.seq, e.Body))
		return nil
	}
	defer delete(effects, kind)
	op := EntryOp(kind, func(snap *Snapshot) ([]byte, error) { return fmt.Append(nil, snap.Records()), nil })
	r, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
	s, err := open(Config{FS: disk, Mirrored: true}, smallLimits)
	must(t, err)
	for _, ops := range [][]Op{upserts(r, "r", 3), {op}} {
		_, err = s.Apply(ops)
		must(t, err)
	}
	commits, _, err := s.AppendCommits(nil, 0, 2, 1<<20)
	must(t, errors.Join(err, mustOpen(t, vfs.NewMem()).Follow(commits)))
	if s = mustOpen(t, disk.Crash(1)); !slices.Equal(applied, []string{"2 3", "2 3", "2 3"}) {
		t.Errorf("the leader, the mirror and a replay applied %q", applied)
	}

	propose := func(ops ...Op) error {
		b, err := s.Prepare(ops, math.MaxInt)
		must(t, err)
		_, err = s.Propose(b, 1, 1)
		return err
	}
	for _, order := range [][2][]Op{{upserts(r, "r", 1), {op}}, {{op}, upserts(r, "r", 1)}} {
		if must(t, propose(order[0]...)); !errors.Is(propose(order[1]...), ErrWait) {
			t.Error("a write and the entry were pending together")
		}
		must(t, errors.Join(s.Sync(), s.Show(s.Last())))
	}
}

func TestAReleasedStoreIsMigratedBeforeItsFirstWrite(t *testing.T) {
	copied, _ := releasedStore(t, "0.3.0-dev.2")
	_, err := vfs.Load(copied, catalogueName, releasedFormat)
	must(t, err)
	s := mustOpen(t, copied)
	_, err = s.Apply(upserts(rand.New(rand.NewPCG(1, 0)), "new", 3))
	must(t, err)
	want, err := contents(s)
	must(t, err)
	if got, err := contents(mustOpen(t, copied.Crash(1))); err != nil || !got.equal(want) {
		t.Errorf("%d records of %d: %v", len(got.bodies), len(want.bodies), err)
	}
	if _, err = vfs.Load(copied, catalogueName, releasedFormat); !errors.Is(err, vfs.ErrNewerFormat) {
		t.Errorf("a released program would open a log with new frames: %v", err)
	}
}

func TestAWriteThatWaitedCannotUndoOneOfTheOtherMachine(t *testing.T) {
	r, other := rand.New(rand.NewPCG(1, 0)), newMachine(t)
	now := clock.Instant{Mono: time.Minute}
	s, err := open(Config{FS: vfs.NewMem(), Clock: func() clock.Instant { return now }}, smallLimits)
	must(t, err)
	other.propose(t, nil, 1, upserts(r, "same", 1))
	(&machine{Store: s}).follow(t, other)
	s.RefuseArrivedBy(now.Mono)
	s.RefuseArrivedBy(0)
	now.Mono += time.Second
	for _, c := range []struct {
		id   string
		age  time.Duration
		want error
	}{{"same", 2 * time.Second, ErrOvertaken}, {"another", 2 * time.Second, ErrOvertaken}, {"same", time.Second / 2, nil}} {
		ops := upserts(r, c.id, 1)
		ops[0].Age = func() time.Duration { return c.age }
		b, err := s.Prepare(ops, math.MaxInt)
		must(t, err)
		if _, err := s.Propose(b, 2, 5); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAFlushDoesNotSwitchLogsUnderASync(t *testing.T) {
	r, m := rand.New(rand.NewPCG(1, 0)), newMachine(t)
	must(t, m.prepareLog())
	m.propose(t, nil, 1, upserts(r, "r", 1))
	flushed := make(chan error, 1)
	var begun atomic.Bool
	m.disk.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync && !begun.Swap(true) {
			go func() { flushed <- m.flush() }()
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	})
	m.sync(t)
	must(t, <-flushed)
	m.crash(t, 1)
}
