package pacing

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

const ms = time.Millisecond

// A wave of none would leave a search waiting for its deadline.
func TestEveryWaveAsksSomebodyAndItsTimesAreInOrder(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		s := Schedule{Shape: Shape{Limit: r.IntN(1001), Worded: r.IntN(2) == 0}, Tight: r.IntN(2) == 0}
		s.Ends, s.Slowest, s.Lag = time.Duration(1+r.IntN(1500))*ms, time.Duration(r.IntN(1<<r.IntN(11)))*ms, time.Duration(r.IntN(1<<r.IntN(8)))*ms
		tally := Tally{Contenders: 1 + r.IntN(1<<r.IntN(11)), Taken: r.IntN(50), Unready: r.IntN(2) * r.IntN(900), Outranks: r.IntN(4) > 0}
		tally.Certain, tally.Waiting = r.IntN(tally.Contenders+1), tally.Contenders+tally.Unready
		tally.All, tally.Allowed = tally.Waiting+tally.Taken, 1+r.IntN(tally.Waiting)
		now := time.Duration(r.Int64N(int64(s.Ends)))
		if first, next := s.FirstSize(now, tally), s.NextSize(now, tally, r.IntN(2) == 0); first < 1 || next < 1 {
			t.Fatalf("%+v, %+v: waves of %d and %d", s, tally, first, next)
		}
		if s.FetchAt() > s.WorstCaseAt() || s.WorstCaseAt() > s.Ends {
			t.Fatalf("%+v: fetches at %v and %v", s, s.FetchAt(), s.WorstCaseAt())
		}
		if trip := s.KeeperTrip(now); trip > Tuned.CheapTrip && now+trip+2*s.Slowest > s.Ends {
			t.Fatalf("%+v: a keeper %v away leaves no retry at %v", s, trip, now)
		}
	}
}

func TestAFewProofsPayOnlyForLargeArchives(t *testing.T) {
	var prices Prices
	for records, want := range map[int64]bool{0: false, 100_000: false, 60_000_000: true} {
		if got := prices.ProofsPay(wire.Path{RTT: ms}, 2, 0.4*AskWeight(records)); got != want {
			t.Errorf("two proofs of archives of %d records pay: %v", records, got)
		}
	}
}
