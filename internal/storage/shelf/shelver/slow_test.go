package shelver

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
)

func TestSearchesLeaveAShelfThatGetsSlowByDegreesAndReturnToIt(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(600)
		snap := r.head.Snapshot()
		defer snap.Release()
		for _, lags := range [][2]time.Duration{{0, 0}, {10, 0}, {30, 0}, {100, 0}, {300, 0}, {1000, 0}, {0, 0}, {0, 30}, {0, 100}} {
			for i, lag := range lags {
				r.change(i, func(m *machine) { m.lag = lag * time.Millisecond })
			}
			const searches = 200
			var took time.Duration
			for i := range searches {
				began := time.Now()
				r.must(snap.For(property.Own).SearchWithin(new(store.Result), query.All(), query.Page{Limit: 600, Count: i%4 == 0}, store.Fetch{}, shelf.Patience{Within: 900 * time.Millisecond}))
				took += time.Since(began)
				time.Sleep(40 * time.Millisecond)
			}
			if took/searches > 25*time.Millisecond {
				r.Errorf("with lags of %d ms a search takes %v", lags, took/searches)
			}
		}
	})
}

func TestAShelfThatIsSlowNowAndThenDoesNotShowInThe99thPercentile(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		snap := r.head.Snapshot()
		defer snap.Release()
		rng := rand.New(rand.NewPCG(1, 1))
		for _, percent := range []int{100, 0, 45, 0, 20, 0, 10, 0, 3} {
			took := make([]time.Duration, 1000)
			var searching sync.WaitGroup
			for i := range took {
				r.change(0, func(m *machine) {
					if m.lag = 0; rng.IntN(100) < percent {
						m.lag = 200 * time.Millisecond
					}
				})
				searching.Go(func() {
					began := time.Now()
					r.must(snap.For(property.Own).SearchWithin(new(store.Result), query.All(), query.Page{Limit: 100, Count: i%10 == 0}, store.Fetch{}, shelf.Patience{Within: time.Second}))
					took[i] = time.Since(began)
				})
				time.Sleep(10 * time.Millisecond)
			}
			searching.Wait()
			slices.Sort(took)
			if took[990] > 25*time.Millisecond {
				r.Errorf("with %d%% of one shelf's calls slow, one search in 100 takes %v", percent, took[990])
			}
		}
	})
}
