package datafile

import (
	"strings"
	"testing"
)

func TestATimeColumnOfWhichHalfIsUnreadIsRefused(t *testing.T) {
	r := load(t, "id,Date,Time\na,2026-05-01,23:30:00\nb,2026-05-01,24:30:00\n", Options{})
	if r.err == nil || !strings.Contains(r.err.Error(), `"24:30:00" is not a time of day`) {
		t.Errorf("%+v", r)
	}
}
