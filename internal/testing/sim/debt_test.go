package sim

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/core"
	"tidewater/internal/storage/store"
)

// The copy changes nothing, and yet its 404 must outlast a return to the folder that has the record queued.
func TestAFolderWithAQueueIsOldOnceACopyHasAcknowledgedAnything(t *testing.T) {
	for _, restarts := range []int{0, 2} {
		o := newOffice(t, 3, true)
		o.Stop()
		before := o.Copy()
		o.Start()
		o.Advance(15 * time.Second)
		o.dropLine()
		o.ended(o.Queue(Put("c", "erosion", nil, 3))) //nolint:errcheck // it is queued
		o.Stop()
		withQueue := o.Copy()

		o.Heal()
		o.Restore(before, true)
		o.Start()
		for o.Advance(40 * time.Second); restarts > 0; restarts-- {
			o.Stop()
			o.Start()
			o.Advance(40 * time.Second)
		}
		if err := o.ended(o.Write(store.Op{Kind: store.Delete, ID: "c"})); !errors.Is(err, store.ErrNotFound) {
			t.Fatal(err)
		}
		o.Stop()
		o.Restore(withQueue, true)
		o.Start()
		if o.Advance(time.Minute); o.Ready() {
			t.Error("the first folder is ready, with the deleted record")
		}
	}
}

func TestAnIdleRestartLogsNothing(t *testing.T) {
	o := newOffice(t, 3, true)
	seq := o.process.Store.Seq()
	o.Stop()
	o.Start()
	o.Advance(40 * time.Second)
	if err := o.ended(o.Write()); err != nil || o.process.Store.Seq() != seq {
		t.Error("a backup from before the restart is now old", err)
	}
}

func TestADebtIsRunOffThoughThePartnerIsRemoved(t *testing.T) {
	o := newOffice(t, 2, true)
	o.Clone(nil)
	o.wantDelete(core.ErrOwed)
	o.Remove(o.Nodes[1], o.Node)
	o.Advance(30 * time.Second)
	o.wantDelete(core.ErrOwed)
	o.Advance(homeLease + homeLease/32)
	o.wantDelete(nil)
	o.Kill()
	o.Start()
	o.wantDelete(nil)
}

func TestADebtOutlastsDamagedNotes(t *testing.T) {
	for _, own := range []time.Duration{0, homeLease} {
		o := newOffice(t, 3, true)
		o.HomeLease = own
		o.Clone(nil)
		o.wantDelete(core.ErrOwed)
		o.Stop()
		if err := vfs.WriteFile(o.disk.home, "notes", []byte("damaged beyond any reading of it")); err != nil {
			t.Fatal(err)
		}
		o.Start()
		o.wantDelete(core.ErrOwed)
		o.Advance(homeLease + time.Minute)
		o.wantDelete(nil)
	}
}

// That witness may go on confirming an original, whose home lease then never begins to run out.
func TestAVouchOwesUntilTheOperatorsWordIfAnUnheardWitnessIsRemoved(t *testing.T) {
	o := newOffice(t, 3, true)
	o.Nodes[2].Pause()
	o.Crash()
	o.Start()
	o.vouch((*Node).Vouch)
	o.wantDelete(core.ErrOwed)
	o.Remove(o.Nodes[2], o.Nodes[1])
	for range 2 {
		o.Advance(2 * homeLease)
		o.wantDelete(core.ErrOwed)
		o.Stop()
		o.Start()
	}
	o.wantDelete(core.ErrOwed)
	o.vouch(vouchEnded)
	o.wantDelete(nil)
}

// Until that witness is heard it may confirm an original, so the time before counts for nothing.
func TestAVouchIsRunOffOnceItsUnheardWitnessIsBackThoughAnotherWasAdded(t *testing.T) {
	o := newOffice(t, 3, true)
	o.Nodes[2].Stop()
	o.Crash()
	o.Start()
	o.vouch((*Node).Vouch)
	o.Admit(o.Nodes[1]).Start()
	if o.Advance(2 * homeLease); len(o.process.witnesses()) != 3 {
		t.Fatal("its witnesses are", o.process.witnesses())
	}
	o.wantDelete(core.ErrOwed)
	o.Nodes[2].Start()
	o.Advance(homeLease / 2)
	o.wantDelete(core.ErrOwed)
	o.Advance(homeLease)
	o.wantDelete(nil)
}

func TestNoRecordLeavesTheStoreOnceBothLeasesHaveEnded(t *testing.T) {
	o := newOffice(t, 3, true)
	if o.dropLine(); o.process.Shows() != nil {
		t.Error("it shows nothing under its home lease")
	}
	if o.Advance(homeLease); o.process.Shows() == nil {
		t.Error("it shows records with no lease")
	}
}
