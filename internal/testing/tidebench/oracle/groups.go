package oracle

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// NoGroup is the key of the matches that are in no group shown.
const NoGroup = ""

// alwaysShown is how many groups any reply has room for.
const alwaysShown = 256

// groups holds, by key, how many records must be counted and how many more may.
type groups map[string]struct{ Sure, Unsure int64 }

func (g groups) add(key string, sure, unsure int64) {
	n := g[key]
	n.Sure, n.Unsure = n.Sure+sure, n.Unsure+unsure
	g[key] = n
}

// count adds a record of the named archive to each of its groups.
func (g groups) count(by mix.Grouping, r *corpus.Record, archive string, found truth) {
	var sure int64
	if found == yes {
		sure = 1
	}
	add := func(key string) { g.add(key, sure, 1-sure) }
	switch by {
	case mix.ByYear:
		add(time.Unix(r.Start, 0).UTC().Format("2006") + "-01-01T00:00:00Z")
	case mix.ByMonth:
		add(time.Unix(r.Start, 0).UTC().Format("2006-01") + "-01T00:00:00Z")
	case mix.ByArchive:
		add(archive)
	case mix.ByInstrument:
		for i, name := range corpus.Instruments {
			if r.Instruments&(1<<i) != 0 {
				add(name)
			}
		}
		if r.Instruments == 0 {
			add(NoGroup)
		}
	}
}

// check checks the counts of a reply.
func (g groups) check(shown map[string]int64) error {
	want := groups{}
	for key, n := range g {
		if _, ok := shown[key]; !ok && len(g) > alwaysShown {
			key = NoGroup
		}
		want.add(key, n.Sure, n.Unsure)
	}
	for key := range shown {
		want.add(key, 0, 0)
	}
	for _, key := range slices.Sorted(maps.Keys(want)) { // so that the same fault is always named
		if n := want[key]; shown[key] < n.Sure || shown[key] > n.Sure+n.Unsure {
			return fmt.Errorf("the group %q has %d, but %d records are in it and %d more may be", key, shown[key], n.Sure, n.Unsure)
		}
	}
	return nil
}
