package shelver

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/storage/shelf/layout"
)

// twoMachines has shelves 0 and 1 on one machine, and 2 and 3 on another. All are up.
func twoMachines() *plan {
	p := &plan{Table: &layout.Table{Placement: &layout.Placement{Setup: layout.Setup{Copies: 2}}}, now: time.Hour, loads: make([]int64, 4)}
	for _, addr := range []string{"a:1", "A:2", "b:1", "b:2"} {
		p.Shelves, p.seen = append(p.Shelves, layout.Shelf{Addr: addr, Service: layout.Active}), append(p.seen, &watch{state: up, room: 1000})
	}
	return p
}

func TestNoFaultOfTheFarMachinePutsNewCopiesTogether(t *testing.T) {
	for name, c := range map[string]struct {
		fault    func(*watch)
		suitable []int
	}{
		"it balks":   {func(w *watch) { w.balksUntil = 2 * time.Hour }, []int{2, 3}},
		"it is full": {func(w *watch) { w.room = 0 }, nil},
		"it is lost": {func(w *watch) { w.state = down }, nil},
	} {
		p := twoMachines()
		c.fault(p.seen[2])
		c.fault(p.seen[3])
		if got := p.suitable([]int{0}, 10); !slices.Equal(got, c.suitable) || p.hasRoomFor(10) != (c.suitable != nil) {
			t.Errorf("%s: the second copy may go to %v", name, got)
		}
		only := layout.Segment{File: &layout.File{Size: 10}, Copies: []int{0, 2}}
		if got := p.suitableToRepair(only, []int{0}); !slices.Equal(got, []int{1}) {
			t.Errorf("%s: a last copy may be copied to %v", name, got)
		}
		if !p.crowded([]int{0, 1}) || p.crowded(only.Copies) {
			t.Errorf("%s: it mistakes which copies are together", name)
		}
		p.Shelves[2].Service, p.Shelves[3].Service = layout.Retiring, layout.Retired
		if got := p.suitable([]int{0}, 10); !slices.Equal(got, []int{1}) {
			t.Errorf("%s, and is retired: the second copy may go to %v", name, got)
		}
	}
}
