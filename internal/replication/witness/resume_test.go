package witness

import (
	"slices"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
)

// A process that has started from an old disk passes its own check long before it has caught up with every ward.
func TestANoteNamesOnlyTheWardsThatItsProcessCouldList(t *testing.T) {
	w := Wards{state: &state{Wards: []*ward{
		{Owner: 1, confirmed: true, current: true}, {Owner: 2, confirmed: true}, {Owner: 3, current: true}, {Owner: 4},
		{Owner: 5, inherited: true}, {Owner: 6, inherited: true, Doubt: true},
	}}}
	var n resumeNote
	if w.bequeath(&n); !slices.Equal(n.Wards, []wire.NodeID{1, 5}) {
		t.Errorf("the note has %v", n.Wards)
	}
}

// A process can be killed between its write to the mark and that to the trail, so the folder may be ahead.
func TestAFolderThatIsBehindItsTrailDoesNotFollowIt(t *testing.T) {
	noted := markValues{reservation: reservation{incarnation: 5, place: 9}, generation: 5, logged: 5, written: position{5, 1, 5}}
	for name, c := range map[string]struct {
		change  func(*markValues)
		follows bool
	}{
		"the same":          {func(*markValues) {}, true},
		"ahead":             {func(v *markValues) { v.generation, v.logged, v.written.seq = 6, 6, 6 }, true},
		"stopped cleanly":   {func(v *markValues) { v.place = 0 }, true},
		"lacks a write":     {func(v *markValues) { v.written.seq-- }, false},
		"lacks a save":      {func(v *markValues) { v.generation-- }, false},
		"lacks an addendum": {func(v *markValues) { v.logged-- }, false},
		"has run elsewhere": {func(v *markValues) { v.incarnation++ }, false},
	} {
		runtime := vfs.NewMem()
		m, err := openMark(vfs.NewMem(), false)
		must(t, err)
		m.trail, _ = openTrail(runtime, &noted, 1)
		must(t, m.trail.putRoster(1))
		must(t, m.update(func(v *markValues) { *v = noted }))
		found := noted
		c.change(&found)
		if _, follows := openTrail(runtime, &found, 1); follows != c.follows {
			t.Errorf("%s: it follows: %v", name, follows)
		}
	}
}
