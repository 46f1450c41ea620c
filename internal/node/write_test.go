package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/coverage"
	"tidewater/internal/storage/store"
)

func TestAWriteTakesOneRoundTripAndItsTokenShowsItEverywhere(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		a.machines[0].mustWrite(put("bluff", "first"))
		began := time.Now()
		token := a.machines[0].mustWrite(put("dune", "r"))
		if took := time.Since(began); took != 2*oneWay {
			t.Errorf("the write took %v, and a round trip is %v", took, 2*oneWay)
		}
		for _, m := range a.machines {
			if r := m.node().Search(t.Context(), searchFor("dune", token)); r.Coverage.Status != coverage.Complete || !slices.Equal(idsOf(r), []string{"r"}) {
				t.Errorf("%d found %v, with %+v", m.id, idsOf(r), r.Coverage)
			}
		}
	})
}

func TestAWriteThatNoWitnessHearsOfIsRefusedInTime(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		a.isolate(0)
		n := a.machines[0].node()
		for _, records := range []int{1, core.LongWrite} {
			began := time.Now()
			_, err := write(t.Context(), n, put("dune", numbered("r", records)...))
			if took := time.Since(began); !errors.Is(err, witness.ErrUnwitnessed) && !errors.Is(err, witness.ErrCutOff) || took < core.WriteWait || took > core.LongWriteWait/2 {
				t.Errorf("a write of %d gave %v after %v", records, err, took)
			}
		}
		if refused, written := n.meters.writesRefused.Get(), n.meters.written.Get(); refused != 2 || written != 0 {
			t.Errorf("the metrics count %d refusals and %d records", refused, written)
		}
	})
}

func TestWritesThatStoodInLineDoNotEachWaitForTheWitnessesAnew(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		n, began := a.machines[0].node(), time.Now()
		time.Sleep(2 * core.WriteWait)
		if _, err := write(WaitingSince(t.Context(), began), n, put("dune", "r")); err != nil {
			t.Errorf("after a long line with nothing wrong: %v", err)
		}
		a.isolate(0)
		began = time.Now()
		for range 10 {
			if _, err := write(WaitingSince(t.Context(), began), n, put("dune", "r")); err == nil {
				t.Fatal("a write was acknowledged")
			}
		}
		if took := time.Since(began); took < core.WriteWait || took > core.WriteWait+time.Second {
			t.Errorf("ten refusals took %v", took)
		}
	})
}

func TestAWriteOutlastsAShortCut(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		a.isolate(0)
		time.AfterFunc(time.Second, a.heal)
		began := time.Now()
		if a.machines[0].mustWrite(put("dune", "r")); time.Since(began) < time.Second {
			t.Error("it was acknowledged during the cut")
		}
	})
}

func TestOnlyALongWriteWaitsOnForWitnessesWhoseDisksStall(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		const stall = 4 * core.WriteWait
		a.lose(func(_, _ wire.NodeID, kind wire.Kind, body []byte) bool {
			return witness.IsAppend(kind, body)
		})
		time.AfterFunc(stall, a.heal)
		began := time.Now()
		if _, err := write(t.Context(), a.machines[0].node(), put("dune", "r")); !errors.Is(err, witness.ErrUnwitnessed) || time.Since(began) > core.WriteWait+time.Second {
			t.Errorf("a short write gave %v after %v", err, time.Since(began))
		}
		if a.machines[0].mustWrite(put("dune", numbered("r", core.LongWrite)...)); time.Since(began) < stall {
			t.Error("the long write was acknowledged during the stall")
		}
	})
}

func TestAWriteStopsWaitingWhenItsClientLeaves(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		const patience = 300 * time.Millisecond
		a.isolate(0)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		began := time.Now()
		if _, err := write(ctx, a.machines[0].node(), put("dune", "r")); err == nil || time.Since(began) != patience {
			t.Errorf("the write gave %v after %v", err, time.Since(began))
		}
	})
}

// "No such record" tells a client that its first attempt is safe, so it needs the witnesses as much as that did.
func TestARetriedDeleteIsNotToldDoneWithoutTheWitnesses(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		a.machines[0].mustWrite(put("dune", "r"))
		remove := func() error {
			_, err := write(t.Context(), a.machines[0].node(), []store.Op{{Kind: store.Delete, ID: "r"}})
			return err
		}
		a.isolate(0)
		for attempt := range 2 {
			if err := remove(); err == nil || store.Refused(err) {
				t.Errorf("attempt %d gave %v", attempt, err)
			}
		}
		a.heal()
		a.eventually("the record is known to be gone", func() bool { return errors.Is(remove(), store.ErrNotFound) })
	})
}

func TestTheWaitsBeforeAndAfterTheStoreShareOneLimit(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		n, witnesses := a.machines[0].node(), a.machines[1:]
		a.machines[0].mustWrite(put("dune", "first"))
		for _, m := range witnesses {
			if err := m.stop(); err != nil {
				t.Fatal(err)
			}
		}
		a.lose(func(_, _ wire.NodeID, kind wire.Kind, body []byte) bool {
			return witness.IsAppend(kind, body)
		})
		time.Sleep(time.Second)
		time.AfterFunc(core.WriteWait*2/3, func() {
			for _, m := range witnesses {
				m.start()
			}
		})
		began := time.Now()
		if _, err := write(t.Context(), n, put("dune", "r")); !errors.Is(err, witness.ErrUnwitnessed) || time.Since(began) != core.WriteWait {
			t.Errorf("the write gave %v after %v", err, time.Since(began))
		}
	})
}

// A write may stand behind a load for longer than it would wait for its witnesses.
func TestTimeInTheStoreIsNoWaitForTheWitnesses(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		ops := put("dune", "r")
		ops[0].Queued = func() { time.Sleep(2 * core.WriteWait) }
		began := time.Now()
		if a.machines[0].mustWrite(ops); time.Since(began) < 2*core.WriteWait {
			t.Error("the store did not hold the write up")
		}
	})
}
