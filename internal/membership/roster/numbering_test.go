package roster_test

import (
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func TestARosterRenumbersOnlyWhatItKnows(t *testing.T) {
	a := rostertest.New(2, 1)
	admit := func(r *roster.Roster, archive string, key int) *roster.Roster {
		return after(r, a.Steward, admission(archive, key))
	}
	early := admit(a.Roster, "x", 1)
	long, short, namesake, twice := admit(early, "z", 2), admit(a.Roster, "y", 3), admit(a.Roster, "z", 4), admit(a.Roster, "z", 2)
	merged := func(side *roster.Roster) *roster.Roster { return must(long.With(side.Entries(1)...)) }
	for name, c := range map[string]struct {
		old, now *roster.Roster
		want     []wire.NodeID
	}{
		"the charter":           {a.Roster, long, []wire.NodeID{0, 1}},
		"an earlier roster":     {early, long, []wire.NodeID{0, 1, 2}},
		"the first side":        {long, merged(short), []wire.NodeID{0, 1, 2, 3}},
		"the second side":       {short, admit(merged(short), "w", 5), []wire.NodeID{0, 1, 4}},
		"one key on both sides": {twice, merged(twice), []wire.NodeID{0, 1, 3}},
		"a key left out":        {namesake, merged(namesake), nil},
		"a side not merged":     {short, long, nil},
		"a later roster":        {long, early, nil},
	} {
		if ids, known := c.now.Renumber(c.old.Numbering(), c.old.Slots(), nil); known != (c.want != nil) || known && !slices.Equal(ids, c.want) {
			t.Errorf("%s: %v, %v", name, ids, known)
		}
	}
}
