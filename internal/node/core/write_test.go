package core

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
)

// Once a batch has had its place in the store's queue, later writes of its records are let go. A second try would undo those.
func TestABatchThatLetLaterOnesGoIsNotTriedAgain(t *testing.T) {
	r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
	r.Store.AskBeforeRecords(func(int64) bool { return false })
	for want, letGo := range map[WriteState]func(){TurnedAway: nil, Ended: func() {}} {
		op := put("a")
		op.Queued = letGo
		w := r.NewWrite([]store.Op{op}, 0, func() {})
		for w.State().Works() {
			w.Step()
		}
		if _, err := w.Outcome(); w.State() != want || !errors.Is(err, store.ErrNoHold) {
			t.Errorf("the write is in state %d, not %d: %v", w.State(), want, err)
		}
	}
}

// The store's step must end it. A later step would refuse it only if the doubt had lasted.
func TestADiskThatFallsIntoDoubtDuringADeleteCallsNoRecordAbsent(t *testing.T) {
	for doubt, want := range map[bool]error{false: store.ErrNotFound, true: witness.ErrRecovering} {
		r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
		w := r.NewWrite([]store.Op{remove("a")}, 0, func() {})
		if w.Step(); w.State() != Storing {
			t.Fatalf("the delete was not admitted: it is in state %d", w.State())
		}
		if doubt {
			r.Witness.Doubt()
		}
		r.run(100 * time.Millisecond)
		w.Step()
		if _, err := w.Outcome(); !errors.Is(err, want) {
			t.Errorf("in doubt %v: got %v, not %v", doubt, err, want)
		}
	}
}

// awaitingWitnesses returns a write that is stored, and waits for a witness that never replies.
func awaitingWitnesses(t *testing.T) (*rig, *Write) {
	r, silent := startRig(t, rostertest.New(1, 1), vfs.NewMem()), []register.Key{{1}}
	w := r.NewWrite([]store.Op{put("a")}, 0, func() {})
	w.Step() // it is admitted while the node needs no witness
	r.Register.SetSole(register.Sole{
		Epoch: r.Publisher.Version().Incarnation(), Duty: register.Witnessed,
		Setups: []*register.Setup{{Witnesses: silent}}, Witnesses: silent, Stamps: func() []byte { return nil },
	})
	for w.State().Works() {
		w.Step()
	}
	if w.State() != AwaitingWitnesses {
		t.Fatalf("the write is in state %d: %v", w.State(), w.err)
	}
	return r, w
}

func TestAWriteThatNoWitnessStoresInTimeFails(t *testing.T) {
	r, w := awaitingWitnesses(t)
	if w.Step(); w.State() != AwaitingWitnesses {
		t.Fatalf("the write did not wait: it is in state %d", w.State())
	}
	r.now = r.now.Add(WriteWait)
	w.Step()
	if ack, err := w.Outcome(); !errors.Is(err, witness.ErrUnwitnessed) || ack.Token.Seq != 0 {
		t.Errorf("got %+v, %v", ack, err)
	}
}

func TestAWriteThatCannotBeSentToItsWitnessesFails(t *testing.T) {
	r, w := awaitingWitnesses(t)
	r.Publisher.Start(r.Publisher.Version().Incarnation() + 1) // so the round needs a new version, with a seed for its beats
	r.entropy.Reader = iotest.ErrReader(syscall.EIO)
	w.Step()
	if ack, err := w.Outcome(); !errors.Is(err, syscall.EIO) || ack.Token.Seq != 0 || w.Witnessed() {
		t.Errorf("got %+v, %v, and witnessed is %v", ack, err, w.Witnessed())
	}
}

func TestAWriteOfAnySizeIsInTheSummaryOnceItIsStored(t *testing.T) {
	dune, _ := query.ParseText("dune")
	start := put("a").Record.Sort
	during := func(at record.Time) *manifest.Pruner {
		return manifest.NewPruner(query.All(dune, query.Overlapping(record.Span{Start: at, End: at})), query.Page{Limit: 1})
	}
	for _, records := range []int{1, 10_000} {
		r, ops := startRig(t, rostertest.New(1, 1), vfs.NewMem()), make([]store.Op, records)
		for i := range ops {
			ops[i] = put(fmt.Sprint(i))
		}
		if !r.Publisher.JudgeSelf(during(start)).RuledOut() {
			t.Fatal("an empty archive may match")
		}
		w := r.NewWrite(ops, 0, func() {})
		for w.State() < Stored {
			w.Step()
		}
		if r.Publisher.JudgeSelf(during(start)).RuledOut() || !r.Publisher.JudgeSelf(during(start/2)).RuledOut() {
			t.Errorf("after %d records, the summary does not have just their time: %v", records, w.err)
		}
	}
}
