package driver

import (
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

func TestEachBadSearchHasOneCause(t *testing.T) {
	log := NewLog(Plan{})
	log.Searches["any"] = []Outcome{
		{Status: complete, Latency: time.Second},
		{Status: complete, Latency: 3 * time.Second, Delay: 2 * time.Second},
		{Status: complete, Latency: 3 * time.Second},
		{Status: failed, Planner: 1},
		{Status: refused, Planner: 1, Missing: []uint16{7}, Reasons: []string{"budget"}},
		{Status: refused, Planner: 1, Missing: []uint16{7, 8}, Reasons: []string{"budget", "busy"}},
		{Status: refused, Planner: 1, Missing: []uint16{5, 6, 7, 8}, Reasons: []string{"busy", "busy", "busy"}},
	}
	want := Blame{6, 1, 1, 1, 1, 1, 1, map[int]*Planned{0: {3, 2, 1}, 1: {4, 4, 3}}, map[int]map[string]int{8: {"busy": 1}}}
	if got := (Standard{Limit: time.Second}).Blame(log); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestLogsThatWereBrokenOffAtDifferentTimesMerge(t *testing.T) {
	var paths []string
	for share, seconds := range []time.Duration{5, 9, 7} {
		log := NewLog(Plan{Seed: 1, Share: share, Shares: 3, Duration: seconds * time.Second})
		log.BrokenOff, paths = share != 1, append(paths, filepath.Join(t.TempDir(), "log"))
		if err := log.Save(paths[share]); err != nil {
			t.Fatal(err)
		}
	}
	if all, err := MergeLogs(paths); err != nil || !all.BrokenOff || all.Plan.Duration != 9*time.Second {
		t.Error(all, err)
	}
}
