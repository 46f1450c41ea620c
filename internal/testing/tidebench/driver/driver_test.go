package driver

import (
	"testing"
	"time"

	"tidewater/internal/local/corpus"
)

func TestOnlyTimelyAndWholeAnswersAreGood(t *testing.T) {
	outcomes := []Outcome{
		{Status: complete, Latency: time.Millisecond, Asked: 8},
		{Status: complete, Latency: time.Second, Asked: 4},
		{Status: partial, Latency: 2 * time.Millisecond},
		{Status: refused, Latency: 3 * time.Millisecond},
		{Status: failed, Latency: 4 * time.Millisecond},
	}
	standard := Standard{Limit: 750 * time.Millisecond}
	want := Searches{Sent: 5, Good: 0.2, Late: 1, Complete: 0.4, Partial: 0.2, Refused: 0.2, Failed: 0.2, Latency: Spread{3, 1000, 1000}, Asked: 3}
	if got := standard.sum(outcomes, nil); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if standard.Partial = true; standard.sum(outcomes, nil).Good != 0.4 {
		t.Error("a partial answer is not good in a run with faults")
	}
}

// The run lies in the past, as for a driver that has stalled.
func TestALateDriverSkipsNoArrival(t *testing.T) {
	r := run{Plan: Plan{Warmup: time.Second, Duration: 9 * time.Second, Shares: 2}, from: time.Unix(0, 0)}
	dice, arrivals := corpus.NewDice(1), 0
	err := r.arrivals(t.Context(), 2000, &dice, func(due time.Time) {
		if due.Unix() < 9 {
			arrivals++
		}
	})
	if err != nil || arrivals < 9700 || arrivals > 10_300 {
		t.Errorf("%d arrivals, want about 10,000: %v", arrivals, err)
	}
}

func TestTheBusiestOfAThousandPlannersGetsATenth(t *testing.T) {
	const draws = 200_000
	dice, got := corpus.NewDice(1), make([]int, 1000)
	for range draws {
		got[byZipf(&dice, len(got))]++
	}
	if got[0] < draws*9/100 || got[0] > draws*11/100 || got[999] == 0 {
		t.Errorf("of %d searches the first node got %d, and the last %d", draws, got[0], got[999])
	}
}
