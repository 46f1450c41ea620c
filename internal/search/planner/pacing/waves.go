package pacing

import (
	"math"
	"time"
)

// Shape is what pacing knows of a search.
type Shape struct {
	Limit  int  // of its page
	Worded bool // it has a word, a tag or an id
}

// pageFactor is how many times as many archives are likely to share the page as share a usual one.
func (s Shape) pageFactor() float64 {
	return math.Sqrt(max(float64(s.Limit)/float64(Tuned.UsualLimit), 1))
}

func (s Shape) leaders() float64 { return float64(Tuned.Leaders) * s.pageFactor() }

// Need returns the chance that a proof about one of n targets is of use. Those that have the page are asked whatever is proved.
func (s Shape) Need(n int) float64 { return 1 - min(s.leaders()/float64(n), 1) }

// FirstWave returns how many of n targets are likely to fill the page and set a floor close to its last.
func (s Shape) FirstWave(n int) int {
	size := 2 * math.Sqrt(float64(n))
	if !s.Worded {
		size = min(size, float64(Tuned.WordlessWave))
	}
	return min(int(math.Ceil(size*s.pageFactor())), n)
}

// Tally counts a search's targets, as a wave is about to begin.
type Tally struct {
	// Contenders are those from which the wave is drawn. The Certain among them have no bound, and must be asked in any case.
	Contenders, Certain int
	// Of All at the start, some are Taken to be asked, and some Waiting. Proofs about the Unready are on their way.
	All, Taken, Waiting, Unready int
	// Allowed is how many more may be taken.
	Allowed int
	// Outranks says that the search may leave a target out for its bound.
	Outranks bool
}

// doubles reports whether round trips are cheap enough for many small waves.
func (s *Schedule) doubles(now time.Duration) bool {
	return s.Slowest+s.Lag <= Tuned.CheapTrip && now < s.Began+Tuned.DoublingTime
}

// FirstSize returns how many contenders, which are ready or asked, the first wave asks. The certain are added on top of
// the wave's size, since many of them are down.
func (s *Schedule) FirstSize(now time.Duration, t Tally) int {
	size := t.Certain + int(s.leaders())
	switch {
	case t.Certain == t.Contenders && t.Contenders >= Tuned.FloorFrom && s.Slowest <= Tuned.Distant/4 && t.Unready == 0:
		size = Tuned.Leaders
	case !t.Outranks:
		return t.Contenders
	case !s.doubles(now):
		ready := float64(t.All-t.Unready) / float64(max(t.All, 1))
		share := ready
		if s.Tight && now+2*s.Round() <= s.Ends {
			share *= Tuned.TightShare
		}
		size = t.Certain + int(math.Ceil(share*float64(s.FirstWave(int(float64(t.Contenders-t.Certain)/max(ready, 0.01))))))
	}
	return s.fit(now, t, size)
}

// NextSize returns how many contenders a later wave asks. full says that the page has a floor.
func (s *Schedule) NextSize(now time.Duration, t Tally, full bool) int {
	size := max(t.Taken, 1)
	switch {
	case !s.doubles(now) && (full || !s.Tight):
		return t.Contenders
	case !full:
		size *= Tuned.HungryGrowth
	}
	return s.fit(now, t, t.Certain+size)
}

// fit adjusts the size of a wave to the time and the asks that are left.
func (s *Schedule) fit(now time.Duration, t Tally, size int) int {
	switch limited := t.Allowed < min(t.Contenders, t.Waiting) && t.Certain < t.Contenders; {
	case limited && now+Patience(s.Slowest, s.Lag)+s.Slowest+Tuned.Turnaround/2 > s.Ends: // no other wave would fit
		return t.Contenders
	case limited: // each wave's floor may save asks for the next
		return min(size, (t.Allowed+1)/2)
	case 2*t.Contenders <= 3*size:
		return t.Contenders
	}
	return size
}

// Bodies returns how many records a member of a wave of n should send with its hits, by its round trip and by how many
// targets have better bounds. A record costs its owner about a tenth of what a second ask would.
func (s *Schedule) Bodies(now, trip time.Duration, place int, firstWave bool, n int) int {
	spare, far := s.Ends-now-2*trip, trip > Tuned.Distant
	switch {
	case spare < 0, far && (spare < Tuned.Turnaround || n <= Tuned.Narrow), n*s.Limit <= Tuned.HastyBodies && (spare < trip+Tuned.Turnaround || far):
		return s.Limit // a second ask would not fit, or would cost more than the bytes
	case !firstWave:
		return min(s.Limit, max(Tuned.LaterBodies/n, 1))
	case place < Tuned.Leaders:
		return s.Limit
	case n > Tuned.Narrow:
		return 0
	}
	return min(s.Limit, max(4*s.Limit/n, 4))
}

// BodiesOfLarge returns the fewest records that an archive of at least LargeRecords should send with its hits.
func (s Shape) BodiesOfLarge(records int64) int {
	return int(math.Ceil(float64(s.Limit) * min(float64(records)/Tuned.VastRecords, 1)))
}
