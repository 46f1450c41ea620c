package datafile

import (
	"strings"
	"testing"
)

func TestAnEmbargoThatASpreadsheetMadeOfAYearIsABadRow(t *testing.T) {
	r := load(t, "id,date,tidewater:embargo_until\na,2026-05-01,1905-07-23\nb,2026-05-01,1900-01-01\nc,2026-05-01,2020-01-01\nd,2026-05-01,\n", Options{})
	if r.pick("id") != "b|c|d" || len(r.bad) != 1 || !strings.Contains(r.bad[0].Cause.Error(), "a year") {
		t.Errorf("%+v", r)
	}
}
