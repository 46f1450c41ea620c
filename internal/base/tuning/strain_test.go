package tuning

import (
	"testing"
	"time"
)

func TestOnlyLastingWaitsStrainANodeAndOnlyWhileAsksCome(t *testing.T) {
	var s Strain
	if s.Note(0, time.Minute); s.Of(0, time.Second) != 0 {
		t.Error("one pause strains it")
	}
	for range 50 {
		s.Note(time.Second, 2*time.Millisecond)
	}
	if during, after := s.Of(2*time.Second, time.Second), s.Of(4*time.Second, time.Second); during != time.Second || after != 0 {
		t.Errorf("it gives %v of a second under load, and %v after", during, after)
	}
}
