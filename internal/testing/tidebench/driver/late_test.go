package driver

import (
	"reflect"
	"testing"
	"time"
)

func TestEachLateSearchHasOneCause(t *testing.T) {
	const ms = time.Millisecond
	var overdue, timely exchange
	overdue.response.Header.Set("Server-Timing", "total;dur=1800")
	log := NewLog(Plan{})
	log.Searches["any"] = []Outcome{
		{Status: complete, Latency: 1100 * ms, Held: 1090 * ms}, // not late
		{Status: complete, Latency: 1200 * ms, Delay: 150 * ms},
		{Status: refused, Latency: 2000 * ms, Held: overdue.held(), Planner: 1, Second: 7},
		{Status: refused, Latency: 2000 * ms, Held: 1010 * ms, Planner: 1, Second: 7},
		{Status: complete, Latency: 2000 * ms, Held: timely.held(), Planner: 1},
		{Status: complete, Latency: 2000 * ms, Again: true, Planner: 2},
		{Status: failed, Latency: 5000 * ms, Again: true, Planner: 2},
	}
	want := Lateness{
		map[string]int{sentLate: 1, heldLate: 1, onTheWay: 2, askedAgain: 1, unanswered: 1},
		map[int]map[string]int{1: {heldLate: 1, onTheWay: 2}, 2: {askedAgain: 1, unanswered: 1}},
		map[int]int{0: 4, 7: 2},
	}
	if got := (Standard{Limit: time.Second}).Lateness(log); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
