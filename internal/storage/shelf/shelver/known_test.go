package shelver

import (
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/storage/store"
)

// This is expected to fail, as docs/known-issues.md says.
func TestKnownOrderThatAsksMoreShelves(t *testing.T) {
	inRig(t, 16, 0, func(r *rig) {
		r.fill(6000)
		snap, calls := r.head.Snapshot(), &r.head.Shelves().Stats.Calls
		defer snap.Release()
		callsFor := func(page query.Page) int {
			before := calls.Load()
			r.must(snap.Search(new(store.Result), query.All(), page, store.Fetch{}, nil))
			return int(calls.Load() - before)
		}
		all, byTime := callsFor(query.Page{Limit: 6000}), callsFor(query.Page{Limit: 1})
		byProperty := callsFor(query.Page{Limit: 1, Order: query.Greatest, By: &query.Basis{Property: "n"}})
		r.Logf("all records take %d calls, the first by time %d, and the first by a property %d", all, byTime, byProperty)
		if byProperty <= byTime {
			r.Fatal("this known bug no longer shows: make it an ordinary test")
		}
		r.Log("fails as expected")
	})
}

func TestKnownFailedHandOversThatPileUpAfterARestore(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		r.stop()
		r.goBackTo(r.disks[0].Clone())
		before := len(r.files(0))
		r.shelves[1].data.SetHook(readOnly)
		for range 10 {
			r.write(50)
			time.Sleep(5 * time.Minute)
		}
		if len(r.files(0)) < before+5 {
			r.Fatal("this known bug no longer shows: make it an ordinary test")
		}
		r.Log("fails as expected")
	})
}
