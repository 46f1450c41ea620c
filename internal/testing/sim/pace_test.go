package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
)

// paced is an alliance that is so large and short of CPU that it has the longest pace. Its busy nodes write twice a second, and their versions are spread over that pace.
type paced struct {
	*story
	busy []*Node
}

func newPaced(t *testing.T) *paced {
	if testing.Short() {
		t.Skip("a large alliance")
	}
	t.Parallel()
	s := &paced{story: tell(t, "found size=100 empty; weather delay=40ms")}
	s.Weather.Lag = 2 * time.Millisecond
	s.Advance(10 * time.Second)
	for i := range 10 {
		s.busy = append(s.busy, s.Nodes[5+10*i])
		s.writeFor(manifest.MaxPace/10, func() {})
	}
	s.writeFor(manifest.MaxPace, func() {})
	return s
}

func (s *paced) writeFor(d time.Duration, each func()) {
	for end := s.now + d; s.now < end; s.Advance(time.Second / 2) {
		for _, n := range s.busy {
			s.serial++
			n.Write(newWords(s.serial, 1))
		}
		each()
	}
}

// searchFor has some nodes search for a word that nobody holds, again and again. It returns how many searches were incomplete, and the mean of their asks.
func (s *paced) searchFor(d time.Duration) (incomplete int, asks float64) {
	var searches []*Search
	s.writeFor(d, func() {
		for _, n := range s.Nodes[:4] {
			searches = append(searches, n.Search(Ask("dredging", nil, 0), nil))
		}
	})
	s.Await(time.Minute, func() bool { return !slices.ContainsFunc(searches, func(q *Search) bool { return !q.Done }) })
	for _, q := range searches {
		if asks += float64(q.Coverage.Asked) / float64(len(searches)); q.Coverage.Status != coverage.Complete {
			incomplete++
		}
	}
	if s.Err() != nil {
		s.t.Fatal(s.Err())
	}
	return incomplete, asks
}

// Some stop just before a version, when only 9 s are left of their leases.
func TestBusyNodesOfALargeAllianceAreRuledOutWheneverTheyStop(t *testing.T) {
	s := newPaced(t)
	for _, n := range s.busy {
		n.Pause()
	}
	s.busy = nil
	if incomplete, _ := s.searchFor(manifest.Lease + 5*time.Second); incomplete > 0 {
		t.Errorf("%d searches were incomplete", incomplete)
	}
}

// Gossip suddenly takes about 20 s to reach all. The judge holds every answer to the writes that are 30 s old.
func TestVersionsThatSpreadSlowlyCostAsksAndNoMatch(t *testing.T) {
	s := newPaced(t)
	if incomplete, asks := s.searchFor(manifest.MaxPace); incomplete > 0 || asks > 0 {
		t.Errorf("before: %d searches were incomplete, and they asked %.1f", incomplete, asks)
	}
	s.Weather.GossipDelay = 5 * time.Second
	for _, when := range []string{"first", "second"} {
		s.serial++
		s.busy[0].Write(Put(when, when, nil, s.serial))
		incomplete, asks := s.searchFor(30 * time.Second)
		found := s.Nodes[0].Search(Ask(when, nil, 0), nil)
		s.Await(time.Second, func() bool { return found.Done })
		if t.Logf("the %s 30 s: %.1f asks", when, asks); incomplete > 0 || len(found.Hits) != 1 || s.Err() != nil {
			t.Errorf("the %s 30 s: %d searches were incomplete, and a word of 30 s before has %d matches: %v", when, incomplete, len(found.Hits), s.Err())
		}
	}
}
