package core

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

// rig is the first member of an alliance, on a disk in memory, with a clock that only run moves. No message of its arrives.
type rig struct {
	*Member
	t        *testing.T
	disk     *vfs.Mem
	now      clock.Instant
	entropy  struct{ io.Reader }
	failures []error
	restarts []string
}

type noNet struct{}

func (noNet) Carry(wire.MachineID, wire.Kind, []byte) bool { return true }
func (noNet) Path(wire.MachineID) wire.Path                { return wire.Path{} }

func openRig(t *testing.T, a *rostertest.Alliance, disk *vfs.Mem) (*rig, error) {
	r := &rig{t: t, disk: disk, now: clock.Instant{Wall: 1_800_000_000_000_000}}
	r.entropy.Reader = rand.NewChaCha8([32]byte{})
	reserve := vfs.NewReserve(vfs.Sub(disk, "data"), datadir.ReserveFile)
	home, data := datadir.Backed(disk, vfs.Sub(disk, "data"), reserve)
	chain, err := roster.OpenChain(home, a.Seed)
	if err != nil {
		return nil, err
	}
	r.Member, err = Open(Config{
		Key: a.Keys[0], Chain: chain, Home: home, Data: data, Reserve: reserve, Net: wire.Over(noNet{}), Entropy: &r.entropy,
		Clock: func() clock.Instant { return r.now }, Lag: func() time.Duration { return 0 },
		Pledge: pledge.Manifest, KeptBytes: 1 << 10, Cores: 1, Log: slog.New(slog.DiscardHandler),
		Wake: func(Task) {}, Changed: func() {}, RosterChanged: func(*roster.Roster) {},
		Restart: func(why error) { r.restarts = append(r.restarts, why.Error()) },
		Failed:  func(err error) { r.failures = append(r.failures, err) },
	})
	return r, err
}

// startRig opens a member, and runs it for as long as a lone one takes to be ready.
func startRig(t *testing.T, a *rostertest.Alliance, disk *vfs.Mem) *rig {
	t.Helper()
	r, err := openRig(t, a, disk)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = r.Close() }) // some tests leave its disk failing
	r.run(3 * time.Second)
	return r
}

func (r *rig) run(d time.Duration) {
	for end := r.now.Mono + d; r.now.Mono < end; r.now = r.now.Add(100 * time.Millisecond) {
		for task := range Tasks {
			for r.Run(task) <= 0 {
			}
		}
	}
}

// Write steps a batch until its outcome is known.
func (r *rig) Write(ops []store.Op) (Ack, error) {
	w := r.NewWrite(ops, 0, func() {})
	for w.State().Works() {
		w.Step()
	}
	if w.State() < Holding {
		r.t.Fatal("a lone node has nobody to wait for")
	}
	return w.Outcome()
}

// write returns nil if the write may be acknowledged.
func (r *rig) write(ops ...store.Op) error {
	_, err := r.Write(ops)
	return err
}

func (r *rig) mustWrite(ops ...store.Op) {
	r.t.Helper()
	if err := r.write(ops...); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) has(id string) bool {
	snap := r.Store.Snapshot()
	defer snap.Release()
	found := false
	if err := snap.GetAll([]store.Op{put(id)}, func(_ int, stored []byte) { found = stored != nil }); err != nil {
		r.t.Fatal(err)
	}
	return found
}

func put(id string) store.Op {
	r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":"dune"}}`, id))
	if err != nil {
		panic(err)
	}
	return store.Op{Record: r}
}

func remove(id string) store.Op { return store.Op{Kind: store.Delete, ID: id} }

func TestAKeyThatIsNoMembersOpensNothing(t *testing.T) {
	a, disk := rostertest.New(1, 1), vfs.NewMem()
	a.Keys[0] = a.Steward
	if _, err := openRig(t, a, disk); err == nil {
		t.Error("it opened")
	}
	for _, name := range disk.Names() {
		if strings.HasPrefix(name, "data") {
			t.Errorf("it made %s", name)
		}
	}
}

func TestAMemberThatHasHeardFromNobodyIsNotReadyAndTakesNoWrite(t *testing.T) {
	r := startRig(t, rostertest.New(4, 1), vfs.NewMem())
	r.run(time.Minute)
	if err := r.write(put("a")); r.Ready() == nil || err == nil || r.has("a") {
		t.Errorf("readiness is %v, and a write gave %v", r.Ready(), err)
	}
}

// Power is lost before each step that a start, a write and a delete take on the disk, and then that step fails.
func TestWhatWasAcknowledgedSurvivesAFaultAtAnyStep(t *testing.T) {
	a := rostertest.New(1, 1)
	first := startRig(t, a, vfs.NewMem())
	first.mustWrite(put("kept"), put("doomed"))
	for failAt, failed := 0, true; failed; failAt++ {
		disk, steps := first.disk.Clone(), 0
		var added, removed bool
		check := func(disk *vfs.Mem, when string) {
			r := startRig(t, a, disk)
			if err := r.Ready(); err != nil || !r.has("kept") || added && !r.has("new") || removed && r.has("doomed") {
				t.Fatalf("%s step %d: readiness is %v, and it has %v, %v and %v", when, failAt, err, r.has("kept"), r.has("new"), r.has("doomed"))
			}
		}
		disk.SetHook(func(vfs.Op, string) error {
			if steps++; steps != failAt+1 {
				return nil
			}
			check(disk.Crash(uint64(failAt)), "before")
			return syscall.EIO
		})
		if r, err := openRig(t, a, disk); err == nil {
			r.run(6 * time.Second)
			added = r.write(put("new")) == nil
			removed = r.write(remove("doomed")) == nil
			check(disk.Crash(uint64(failAt)), "after")
			_ = r.Close()
		}
		if failed = steps > failAt; !failed && (!added || !removed || steps < 10) {
			t.Fatalf("with no fault in %d steps, the writes gave %v and %v", steps, added, removed)
		}
	}
}

func TestAFullDiskTakesDeletesButNoRecords(t *testing.T) {
	r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
	r.mustWrite(put("a"))
	r.disk.SetCapacity(r.disk.Used())
	var refused error
	var last string
	for i := 0; refused == nil && i < 100_000; i++ {
		last = fmt.Sprint(i)
		refused = r.write(put(last))
	}
	if !errors.Is(refused, syscall.ENOSPC) || r.has(last) {
		t.Fatalf("the last write gave %v", refused)
	}
	if r.mustWrite(remove("a")); r.has("a") {
		t.Error("the record is still there")
	}
	r.disk.SetCapacity(0)
	r.mustWrite(put(last))
}

func TestOnlyWritesThatChangeTheStoreMoveItsToken(t *testing.T) {
	r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
	first, err := r.Write([]store.Op{put("a")})
	if err != nil || first.Token.Archive != "a0000" || first.Token.Seq == 0 {
		t.Fatalf("%+v, %v", first, err)
	}
	if ack, err := r.Write([]store.Op{put("b"), remove("absent")}); !errors.Is(err, store.ErrNotFound) || ack.Token != first.Token || r.has("b") {
		t.Errorf("a refused batch gave %+v, %v", ack, err)
	}
	if ack, err := r.Write([]store.Op{EarlierDeletes()}); err != nil || ack.Token != first.Token {
		t.Errorf("a wait for earlier deletes gave %+v, %v", ack, err)
	}
	if err := r.HoldsAcknowledged(first.Token.Seq); err != nil {
		t.Error(err)
	}
	if r.HoldsAcknowledged(first.Token.Seq-1) == nil {
		t.Error("a store without the write passes")
	}
}

func TestADeleteWaitsOutTheSearchesOfTheProcessBefore(t *testing.T) {
	a := rostertest.New(1, 1)
	r := startRig(t, a, vfs.NewMem())
	r.mustWrite(put("a"), put("b"), put("c"))
	if ack, err := r.Write([]store.Op{remove("a")}); err != nil || ack.Wait != 0 {
		t.Errorf("with no search, a delete gave %+v, %v", ack, err)
	}
	r = startRig(t, a, r.disk.Crash(1))
	ack, err := r.Write([]store.Op{remove("b")})
	if err != nil || ack.Wait == 0 {
		t.Fatalf("just after a restart, a delete gave %+v, %v", ack, err)
	}
	r.run(ack.Wait)
	if ack, err := r.Write([]store.Op{remove("c")}); err != nil || ack.Wait != 0 {
		t.Errorf("later, a delete gave %+v, %v", ack, err)
	}
}

func TestGarbageFromEitherMachineIsAnError(t *testing.T) {
	r := startRig(t, rostertest.New(3, 1), vfs.NewMem())
	for _, kind := range []wire.Kind{wire.Gossip, wire.Bulk, wire.Ask, wire.Answer, wire.Witness, 99} {
		garbage := []byte{0xff}
		if kind == wire.Gossip || kind == wire.Bulk {
			garbage = nil
		}
		if err := r.Receive(wire.ReturnAddress{Machine: 1}, kind, garbage); err == nil {
			t.Errorf("garbage of kind %d from a node passed", kind)
		}
		if err := r.Receive(wire.ReturnAddress{Machine: wire.NodeID(1).Machine(1)}, kind, garbage); err == nil {
			t.Errorf("garbage of kind %d from a mirror passed", kind)
		}
	}
}

func TestSubmitRefusesAForkAndAStepOnAnUnsettledRoster(t *testing.T) {
	a, rival := rostertest.New(4, 1), rostertest.New(4, 1)
	r := startRig(t, a, vfs.NewMem())
	removal := a.Step(roster.Step{Action: roster.Remove, Archive: "a0003"})
	for range 2 {
		if err := r.Submit(removal); err != nil {
			t.Errorf("a removal, which waits for nothing and may be repeated, gave %v", err)
		}
	}
	if err := r.Submit(rival.Step(roster.Step{Action: roster.Remove, Archive: "a0002"})); !errors.Is(err, roster.ErrFork) {
		t.Errorf("a rival step gave %v", err)
	}
	taken := a.Roster.Version()
	if err := r.Submit(a.Admit("new.invalid:1")); !errors.Is(err, roster.ErrUnsettled) {
		t.Errorf("an admission before any other member stored the removal gave %v", err)
	}
	if got := r.cfg.Chain.Current(); got.Version() != taken || len(r.restarts) > 0 {
		t.Errorf("it holds roster %d, and asked for the restarts %q", got.Number, r.restarts)
	}
}

func TestANodeThatLearnsAtItsStartThatItHasMovedRestarts(t *testing.T) {
	a := rostertest.New(4, 1)
	r := startRig(t, a, vfs.NewMem())
	if err := r.CatchUp(a.Step(roster.Step{Action: roster.Move, Archive: "a0001", Addr: "other.invalid:1"})); err != nil || len(r.restarts) > 0 {
		t.Fatalf("another's move gave %v, %q", err, r.restarts)
	}
	if err := r.CatchUp(a.Step(roster.Step{Action: roster.Move, Archive: "a0000", Addr: "new.invalid:1"})); err != nil || len(r.restarts) != 1 {
		t.Fatalf("its own move gave %v, %q", err, r.restarts)
	}
}

func TestWorkThatFailsIsReportedAndTriedAgainLater(t *testing.T) {
	r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
	for i := 0; i < 8000; i += 100 { // enough to need a flush
		var ops []store.Op
		for j := range 100 {
			ops = append(ops, put(fmt.Sprint(i+j)))
		}
		r.mustWrite(ops...)
	}
	r.disk.SetHook(func(vfs.Op, string) error { return syscall.EIO })
	if wait := r.Run(Compacting); wait <= 0 || wait > retryAfter || len(r.failures) != 1 || !errors.Is(r.failures[0], syscall.EIO) {
		t.Fatalf("it waits %v, after the failures %v", wait, r.failures)
	}
	r.disk.SetHook(nil)
	if r.run(2 * tidyAfter); r.Store.SegmentBytes() == 0 || len(r.failures) != 1 {
		t.Errorf("it has %d bytes in segments, after the failures %v", r.Store.SegmentBytes(), r.failures)
	}
}
