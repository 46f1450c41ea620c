package core

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/gossip"
)

func (r *rig) embargo(id string, d time.Duration) store.Op {
	r.t.Helper()
	until := time.UnixMicro(r.now.Wall).Add(d).UTC().Format(time.RFC3339)
	parsed, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z",%q:%q}}`, id, record.EmbargoProperty, until))
	if err != nil {
		r.t.Fatal(err)
	}
	return store.Op{Record: parsed}
}

func TestAnEmbargoThatOnlyAFastClockHasPassedWaitsAsADeleteDoes(t *testing.T) {
	a := rostertest.New(1, 1)
	r := startRig(t, a, vfs.NewMem())
	r.mustWrite(put("a"))
	r = startRig(t, a, r.disk.Crash(1)) // so a search may hold the record
	hide, right := r.embargo("a", time.Hour), record.Time(r.now.Wall)
	r.today = func() gossip.Today { return gossip.Today{Earliest: right, Latest: right, Confirmed: true} }
	r.now.Wall += (2 * time.Hour).Microseconds()
	if ack, err := r.Write([]store.Op{hide}); err != nil || ack.Wait == 0 {
		t.Errorf("got %+v, %v", ack, err)
	}
}

func TestALoneNodeShelvesNoRecordByItsOwnClock(t *testing.T) {
	r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
	r.mustWrite(put("a"), r.embargo("b", time.Hour))
	r.now.Wall += (2 * time.Hour).Microseconds()
	r.run(5 * time.Second)
	if public, leaving := r.Store.Stats().Public, r.Store.MayLeave(); public != 2 || leaving != 1 {
		t.Errorf("%d records are public, and %d may go to shelves", public, leaving)
	}
}

func TestANewEmbargoHoldsAtALoneNodeWhoseFastClockWasSetRight(t *testing.T) {
	r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
	r.mustWrite(put("a"), r.embargo("b", -time.Hour))
	r.run(5 * time.Second)
	r.now.Wall -= (3 * time.Hour).Microseconds()
	r.mustWrite(r.embargo("c", time.Hour))
	if public := r.Store.Stats().Public; public != 1 || !r.Answerer.Overdue(property.Public) || r.Answerer.Overdue(property.Own) {
		t.Errorf("%d records are public; refused to visitors: %v", public, r.Answerer.Overdue(property.Public))
	}
	r.now.Wall += (3 * time.Hour).Microseconds()
	r.run(20 * time.Second)
	if public := r.Store.Stats().Public; public != 3 || r.Answerer.Overdue(property.Public) {
		t.Errorf("with the clock as at first, %d records are public; refused to visitors: %v", public, r.Answerer.Overdue(property.Public))
	}
}

func TestOnlyAClockAtAnotherHostLetsAnEmbargoedRecordGoToShelves(t *testing.T) {
	r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
	r.mustWrite(put("a"), r.embargo("b", -time.Hour))
	for elsewhere, want := range map[bool]int64{false: 1, true: 2} {
		r.today = func() gossip.Today {
			today := gossip.Unconfirmed(r.now)
			today.Confirmed, today.Elsewhere = true, elsewhere
			return today
		}
		if leaving := r.Store.MayLeave(); leaving != want {
			t.Errorf("heard from elsewhere: %v; %d records may leave", elsewhere, leaving)
		}
	}
}
