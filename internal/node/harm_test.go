package node

import (
	"reflect"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/schema"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

func TestAMemberHasAsManyWitnessesToSpareAsItsWritesCanLose(t *testing.T) {
	r, now := rostertest.New(7, 1).Roster, clock.Instant{Wall: time.Hour.Microseconds(), Mono: time.Hour}
	v := &view.State{Roster: r, Entries: make([]view.Entry, 7)}
	for i := range v.Entries {
		v.Entries[i] = view.Entry{Manifest: &manifest.Manifest{Head: &manifest.Head{}}, Vouched: now}
	}
	v.Entries[0].Manifest.Standing.Own = &pledge.Pledge{Witnesses: []wire.NodeID{1, 2, 3, 4, 5, 6}}
	check := func(want *schema.Witnesses) {
		t.Helper()
		if got := witnessesOf(v, now, 0); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	check(nil)
	v.Entries[1].Vouched = now.Add(-time.Minute)
	check(&schema.Witnesses{Off: []string{r.Members[1].Archive}, Spare: 1})
	v.Entries[2].Manifest.Machine = 1 // its mirror leads
	check(&schema.Witnesses{Off: []string{r.Members[1].Archive, r.Members[2].Archive}})
	v.Entries[0].Vouched = now.Add(-time.Minute)
	check(nil)
}
