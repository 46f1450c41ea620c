package shelf

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/storage/index"
)

// A page by time asks in waves, so that the floor of one spares segments of the next. Each wave costs a round, which among many
// shelves lasts as long as the slowest of them takes. So there are two ways, and journal/stalls-and-losses.md compares them.
//
//   - Where matches are dense, any shelf gives a high floor. The page asks firstWave shelves, then waveGrowth times as many, and
//     so on up to lastWave, and then all that can still improve it.
//   - Where they are sparse, in no area, and many shelves are left, a few would seldom fill the page. It asks the front,
//     which is the best segments of all regions, and then the rest.
const firstWave, waveGrowth, lastWave = 1, 4, 16

// timeForTwo is the least in which sparse matches are sought in two rounds. With less, all are asked at once.
const timeForTwo = 250 * time.Millisecond

// byRank is a search that needs no segment below its floor.
type byRank struct{ *search }

func (s byRank) outranks(segment int) bool { return s.bests[segment] < s.floor }

func (s *search) askInWaves(f index.Fetch, q query.Parts) error {
	s.begin(byRank{s}, cheap)
	s.bests = slices.Grow(s.bests[:0], len(s.table.Segments))[:len(s.table.Segments)]
	for _, p := range s.left {
		s.bests[p.segment] = p.best
	}
	// Words with no area that have no match among the head's own records are taken to be sparse.
	anywhere := q.Intersects == nil && q.Within == nil
	sparse, futile := anywhere && len(q.Rest) > 0 && len(s.result.Hits) == 0, false
	var w wave
	for shelves := firstWave; len(s.left) > 0; shelves *= waveGrowth {
		segments, wide := len(s.left), anywhere && s.leftSpans(wideCalls)
		s.rare = len(s.result.Hits) <= rareBodies && !s.result.More && (sparse || shelves > firstWave)
		switch {
		case futile, shelves > lastWave, sparse && s.deadline-s.host.Now() < timeForTwo:
			shelves = len(s.peers)
		case sparse && wide:
			segments, shelves, futile = front(s.left), len(s.peers), true
		}
		var ok bool
		if w, ok = s.sendWave(s.nextWave(segments, shelves, f)); !ok {
			return ErrUnavailable
		}
		before := len(s.left)
		if before == 0 {
			break
		}
		if err := s.awaitWave(&w); err != nil {
			return err
		}
		for len(s.left) > 0 && s.left[len(s.left)-1].best < s.floor {
			s.left = s.left[:len(s.left)-1]
		}
		// A wave whose only call is still open has shown nothing. Once a full page spares few segments, those that are left are
		// of the same times, and a higher floor would spare few more.
		if full := s.result.More; len(s.calls) == 0 || shelves > firstWave {
			sparse = anywhere && !full
			futile = futile || full && (shelves > firstWave || wide && len(s.left) > before*3/4) || !wide && len(s.result.Hits) == 0
		}
	}
	return s.awaitWithRest(w, f)
}

// leftSpans reports whether the segments that are left are on so many shelves.
func (s *search) leftSpans(shelves int) bool {
	var room [wideCalls]int
	seen := room[:0]
	for _, p := range s.left {
		if copies := s.table.Segments[p.segment].Copies; len(copies) > 0 && !slices.Contains(seen, copies[0]) {
			if seen = append(seen, copies[0]); len(seen) == shelves {
				return true
			}
		}
	}
	return false
}

// front returns how many of some prospects, the best first, must be asked for a third of those to lie wholly above the rest.
func front(left []prospect) int {
	for n := min(wideCalls, len(left)); n < len(left); n += 1 + n/16 {
		above := 0
		for _, p := range left[:n] {
			if p.worst >= left[n].best {
				above++
			}
		}
		if 3*above >= n {
			return n
		}
	}
	return len(left)
}

// nextWave takes from the first so many of left all the segments of those shelves, up to a number, that have the best ones.
func (s *search) nextWave(segments, most int, f index.Fetch) []int {
	var room [lastWave]int
	shelves, now := room[:0], s.host.Now()
	s.chosen = s.chosen[:0]
	s.left = slices.DeleteFunc(s.left, func(p prospect) bool {
		if len(s.chosen) == segments {
			return false
		}
		if most < len(s.peers) {
			if shelf := s.choose(p.segment, now); !slices.Contains(shelves, shelf) {
				if len(shelves) == most {
					return false
				}
				shelves = append(shelves, shelf)
			}
		}
		s.chosen = append(s.chosen, p.segment)
		return true
	})
	s.prepare(min(most, len(s.chosen)), s.shareOfChosen(now), f)
	return s.chosen
}

// prepare sets what the requests about the chosen segments ask for, if they make at most so many calls.
func (s *search) prepare(calls, share int, f index.Fetch) {
	unlimited := s.page
	unlimited.Limit = 0 // that of a listing is more than an encoded page may have
	s.share, s.shared = share, s.shared || share < s.page.Limit
	bodies, brought := min(f.Hits, s.page.Limit), calls*min(f.Hits, share)
	if s.eager = brought <= eagerBodies || s.page.Floor != nil && brought <= flooredBodies; !s.eager {
		calls = 1
	}
	if s.wave, s.encodedPage = (index.Fetch{}), unlimited.Append(s.encodedPage[:0]); bodies <= flooredBodies {
		s.wave = index.Fetch{Hits: f.Hits, Bytes: min(f.Bytes, mostBodyBytes/calls)}
	}
}

// wave is the calls that were sent last, beside any that are still open of earlier ones. It is over before its stragglers
// have answered, so that their wait passes beside that of the next. The zero value is never over.
type wave struct {
	sentAt time.Duration
	calls  int
	overAt time.Duration // or zero, until most of them have been answered
	endsIf func() bool   // or nil
}

// sendWave is send for a wave after which more may be asked. A lone call gets twice its shelf's usual time, and a wave
// of several goes by its own pace, so that an overload does not hurry either.
func (s *scatter) sendWave(segments []int) (w wave, ok bool) {
	earlier := len(s.calls)
	w.sentAt, ok = s.host.Now(), s.send(segments)
	if w.calls = len(s.calls) - earlier; w.calls == 1 {
		w.overAt = w.sentAt + max(2*time.Duration(s.peers[s.calls[earlier].shelf].usual[cheap].Load()), pollEvery)
	}
	return w, ok
}

// awaits returns for how many of the open calls to wait, and until when. With none, the wave is over.
// It is so once three in four have been answered, and the rest have had half as long again.
func (w *wave) awaits(calls []*call, now time.Duration) (answers int, until time.Duration) {
	const never, leastGrace = time.Duration(math.MaxInt64), 10 * time.Millisecond
	if w.endsIf != nil && w.endsIf() {
		return 0, now
	}
	if w.calls == 0 {
		return len(calls), never
	}
	for _, c := range calls {
		if c.sentAt >= w.sentAt {
			answers++
		}
	}
	switch stragglers := (w.calls + 2) / 4; {
	case w.overAt != 0:
	case answers > stragglers:
		return answers - stragglers, never
	default:
		w.overAt = now + max((now-w.sentAt)/2, leastGrace)
	}
	if now >= w.overAt {
		return 0, now
	}
	return answers, w.overAt
}
