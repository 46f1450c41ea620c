package record

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestUsualTimesAreReadAsPackageTimeReadsThem(t *testing.T) {
	r, taken := rand.New(rand.NewPCG(1, 0)), 0
	for i := range 100_000 {
		layout := []string{time.RFC3339, "2006-01-02T15:04:05.000000Z"}[i%2]
		text := []byte(time.UnixMicro(int64(MinTime) + r.Int64N(int64(MaxTime-MinTime))).UTC().Format(layout))
		if i%3 == 0 {
			text[r.IntN(len(text))] = "0123456789-:/ "[r.IntN(14)]
		}
		if got, ok := usualTime(string(text)); ok {
			taken++
			if want, err := time.Parse(time.RFC3339, string(text)); err != nil || TimeOf(want) != got {
				t.Fatalf("%s is %v, want %v, %v", text, got, want, err)
			}
		}
	}
	if taken < 66_000 {
		t.Errorf("only %d times were usual", taken)
	}
}
