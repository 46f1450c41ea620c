package shelver

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
)

// ailments are the ways in which one shelf is bad. Each is renewed before every search.
var ailments = map[string]func(m *machine, rng *rand.Rand){
	"paused":    func(m *machine, _ *rand.Rand) { m.paused = true },
	"slow line": func(m *machine, _ *rand.Rand) { m.lag = 3 * time.Second },
	"slow disk": func(m *machine, _ *rand.Rand) { m.work = time.Second },
	"lost CPU":  func(m *machine, rng *rand.Rand) { m.lag = time.Duration(rng.IntN(2)*rng.IntN(1500)) * time.Millisecond },
}

// One search in ten takes the sound shelves far longer than usual, so that they are hedged too, and to the bad shelf.
func TestOneBadShelfOfTwoCopiesSpoilsNoSearch(t *testing.T) {
	const deadline, long = 750 * time.Millisecond, 300 * time.Millisecond
	for name, ail := range ailments {
		for _, gap := range []time.Duration{1100 * time.Millisecond, 5 * time.Millisecond} {
			t.Run(fmt.Sprint(name, ", every ", gap), func(t *testing.T) {
				inRig(t, 6, 0, func(r *rig) {
					r.fill(3000)
					var searching sync.WaitGroup
					for n := range 300 {
						for i := range r.shelves {
							r.change(i, func(m *machine) {
								if m.paused, m.lag, m.work = false, 0, time.Millisecond; n%10 == 9 {
									m.work = long
								}
								if i == n/100 {
									ail(m, r.Rand)
								}
							})
						}
						searching.Go(func() {
							snap := r.head.Snapshot()
							defer snap.Release()
							var found store.Result
							p := query.Page{Limit: 10, Count: n%3 != 0, Order: query.Greatest, By: &query.Basis{Property: "n"}}
							err := snap.For(property.Own).SearchWithin(&found, query.All(), p, store.Fetch{}, shelf.Patience{Within: deadline})
							if err != nil || found.Hits[0].ID != "r2999" || p.Count && found.Count != 3000 {
								r.Errorf("search %d gave %v, and a count of %d", n, err, found.Count)
							}
						})
						if time.Sleep(gap); n%100 == 99 { // only one is bad at a time
							searching.Wait()
							r.change(n/100, func(m *machine) { m.paused, m.lag, m.work = false, 0, 0 })
							time.Sleep(time.Minute)
						}
					}
				})
			})
		}
	}
}

func TestHedgesDoNotDoubleTheCallsOfShelvesThatAreAllBehind(t *testing.T) {
	inRig(t, 4, 0, func(r *rig) {
		r.fill(1000)
		stats := &r.head.Shelves().Stats
		calls, hedges := stats.Calls.Load(), stats.Hedges.Load()
		for i := range r.shelves {
			r.change(i, func(m *machine) { m.behind, m.work = 600*time.Millisecond, 600*time.Millisecond })
		}
		var searching sync.WaitGroup
		for range 1000 {
			searching.Go(func() {
				if _, err := idsOf(r.head, query.All(), query.Page{Count: true}); err != nil {
					r.Error(err)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		searching.Wait()
		if calls, hedges = stats.Calls.Load()-calls, stats.Hedges.Load()-hedges; hedges > calls/10 {
			r.Errorf("%d of %d calls were hedged", hedges, calls)
		}
	})
}

// Hedges of hedges, failures and replies come in any order.
func TestHedgesAndFailuresCountEachSegmentOnce(t *testing.T) {
	for copies := 2; copies <= 3; copies++ {
		inRig(t, 7, 0, func(r *rig) {
			r.settings.Copies = copies
			r.must(r.settings.Save(r.home))
			r.fill(3000)
			for round := range 40 {
				for i := range r.shelves {
					r.change(i, func(m *machine) { m.work, m.fails = 0, false })
				}
				for range 40 { // which earns hedges, and makes the head impatient again
					_, err := idsOf(r.head, query.All(), query.Page{Limit: 1, Order: query.Nearest, By: new(query.Basis)})
					r.must(err)
				}
				for i := range r.shelves {
					r.change(i, func(m *machine) { m.work = time.Duration(200*(round%2)+r.IntN(1<<(6+r.IntN(4)))) * time.Millisecond })
				}
				for range copies - 1 {
					r.change(r.IntN(len(r.shelves)), func(m *machine) { m.fails = r.IntN(4) > 0 })
				}
				snap, found := r.head.Snapshot(), new(store.Result)
				r.must(snap.Search(found, query.All(), query.Page{Count: true}, store.Fetch{}, nil))
				if snap.Release(); found.Count != 3000 {
					r.Fatalf("round %d counted %d", round, found.Count)
				}
				r.compare(1)
			}
			if hedges := r.head.Shelves().Stats.Hedges.Load(); hedges < 50 {
				r.Errorf("only %d calls were hedged", hedges)
			}
		})
	}
}
