package shelver

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
)

// withOneCopy runs a test on shelves that each have the only copy of their segments.
func withOneCopy(t *testing.T, shelves, records int, test func(*rig)) {
	inRig(t, shelves, 0, func(r *rig) {
		r.settings.Copies = 1
		r.must(r.settings.Save(r.home))
		r.fill(records)
		test(r)
	})
}

func idsOf(s *store.Store, q *query.Query, p query.Page) (ids []string, err error) {
	snap := s.Snapshot()
	defer snap.Release()
	var found store.Result
	err = snap.For(property.Own).SearchWithin(&found, q, p, store.Fetch{}, shelf.Patience{Within: time.Second})
	for _, hit := range found.Hits {
		ids = append(ids, hit.ID)
	}
	if found.More {
		ids = append(ids, "more")
	}
	return ids, err
}

func TestTheOnlyCopyOfWhatCannotReachThePageIsNotWaitedFor(t *testing.T) {
	withOneCopy(t, 16, 6000, func(r *rig) {
		for name, fault := range map[string]func(*machine){"paused": func(m *machine) { m.paused = true }, "unreachable": func(m *machine) { m.server = nil }} {
			spared := 0
			for turn := range 240 {
				i := turn % len(r.shelves)
				q, p, _ := r.anySearch()
				if p.Groupings = nil; turn >= 40 { // rare words leave many segments to the last wave
					q, _ = query.ParseText(fmt.Sprintf("w%d AND w%d", r.IntN(5), 5+r.IntN(45)))
					p = query.Page{Limit: 1 + r.IntN(3), Order: query.Order(turn / 16 % 2)}
				}
				want, err := idsOf(r.twin, q, p)
				r.must(err)
				sound, began := *r.shelves[i], time.Now()
				answered := sound.server.Stats.Answered.Load()
				_, err = idsOf(r.head, q, p)
				r.must(err)
				called := sound.server.Stats.Answered.Load() > answered
				r.change(i, fault)
				got, err := idsOf(r.head, q, p)
				r.change(i, func(m *machine) { *m = sound })
				if err == nil && (!slices.Equal(got, want) || time.Since(began) > 50*time.Millisecond) || err != nil && !errors.Is(err, shelf.ErrUnavailable) {
					r.Fatalf("%v, %+v, with a shelf %s: got %v and %v after %v, want %v", q, p, name, got, err, time.Since(began), want)
				}
				if err == nil && called {
					spared++
				}
			}
			if spared == 0 {
				r.Errorf("no search did without a shelf that it would have called, while that was %s", name)
			}
		}
	})
}

func TestTheOnlyCopyIsWaitedForUnlessItIsKnownToBeDown(t *testing.T) {
	withOneCopy(t, 2, 300, func(r *rig) {
		count := func() (time.Duration, error) {
			began := time.Now()
			_, err := idsOf(r.head, query.All(), query.Page{Count: true})
			return time.Since(began), err
		}
		r.change(0, func(m *machine) { m.lag = 900 * time.Millisecond })
		for range 5 {
			_, err := count()
			r.must(err)
		}
		r.change(0, func(m *machine) { m.lag, m.paused = 0, true })
		time.Sleep(2 * shelf.SurveyWithin)
		if took, err := count(); !errors.Is(err, shelf.ErrUnavailable) || took > 300*time.Millisecond {
			r.Errorf("got %v after %v", err, took)
		}
		r.change(0, func(m *machine) { m.paused = false })
		_, err := count()
		r.must(err)
	})
}

func TestAHeadIsBehindOnlyWhileMostOfItsShelvesAre(t *testing.T) {
	withOneCopy(t, 3, 600, func(r *rig) {
		for i, want := range []time.Duration{0, 70 * time.Millisecond, 80 * time.Millisecond} {
			r.change(i, func(m *machine) { m.behind = time.Duration(70+10*i) * time.Millisecond })
			_, err := idsOf(r.head, query.All(), query.Page{Count: true})
			r.must(err)
			if time.Sleep(50 * time.Millisecond); r.head.Shelves().Backlog() != want {
				r.Errorf("with %d shelves behind, the backlog is %v", i+1, r.head.Shelves().Backlog())
			}
		}
		if time.Sleep(time.Second); r.head.Shelves().Backlog() != 0 {
			r.Error("the backlog outlasts the calls")
		}
	})
}

// timeFor returns how long a page with its bodies takes the head, which must find what the twin does.
func (r *rig) timeFor(text string) time.Duration {
	q, err := query.ParseText(text)
	r.must(err)
	var found [2]store.Result
	began := time.Now()
	for i, s := range []*store.Store{r.head, r.twin} {
		snap := s.Snapshot()
		defer snap.Release()
		r.must(snap.For(property.Own).SearchWithin(&found[i], q, query.Page{Limit: 10}, store.Fetch{Hits: 10, Bytes: 1 << 20}, shelf.Patience{Within: 500 * time.Millisecond}))
	}
	if !slices.EqualFunc(found[0].Hits, found[1].Hits, func(a, b index.Hit) bool { return a.ID == b.ID && bytes.Equal(a.Body, b.Body) }) {
		r.Fatalf("%s: got %v, want %v", text, found[0].Hits, found[1].Hits)
	}
	return time.Since(began)
}

func TestRareMatchesTakeTwoRoundsAndStallsOfTwoWavesOverlap(t *testing.T) {
	const lag, stall = 5 * time.Millisecond, 200 * time.Millisecond
	withOneCopy(t, 20, 8000, func(r *rig) {
		for i := range r.shelves {
			r.change(i, func(m *machine) { m.lag = lag })
		}
		inTwo := 0
		for i := range 40 {
			text := fmt.Sprintf(`"w%d w%d" AND k%d`, i%5, 5+i, i%9) // a few of the records have all three
			if r.timeFor(text) <= 2*lag {
				inTwo++
			}
		}
		if r.Log(inTwo, "took two rounds"); inTwo < 25 {
			r.Fatalf("only %d of 40 took two rounds", inTwo)
		}
		for first := range r.shelves {
			stalled := []int{first, (first + 1) % len(r.shelves), (first + 7) % len(r.shelves)}
			for _, i := range stalled {
				r.change(i, func(m *machine) { m.lag = stall })
			}
			if took := r.timeFor(`"w7 w1"`); took > stall*3/2 { // every segment has both words, and no record the phrase
				r.Errorf("with shelves %v stalled it took %v", stalled, took)
			}
			for _, i := range stalled {
				r.change(i, func(m *machine) { m.lag = lag })
			}
		}
	})
}

func TestWavesThatOverlapFindWhatOneStoreDoes(t *testing.T) {
	for copies := range 2 {
		inRig(t, 16, 0, func(r *rig) {
			r.settings.Copies = 1 + copies
			r.must(r.settings.Save(r.home))
			r.fill(4000)
			for range 8 {
				for i := range r.shelves {
					r.change(i, func(m *machine) { m.lag = time.Duration(1+r.IntN(1<<r.IntN(8))) * time.Millisecond })
				}
				r.compare(12)
			}
		})
	}
}
