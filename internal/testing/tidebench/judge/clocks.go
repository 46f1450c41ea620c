package judge

import (
	"cmp"
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

type machine struct {
	archive int
	mirror  bool
}

func machineOf(call *history.Call) machine { return machine{call.Node, call.Mirror} }

// clocks knows when each node's clock was set. A nil *clocks means that all share the recorder's.
type clocks struct{ jumps map[machine]spans }

// offset bounds how far a node's clock was ahead of the recorder's, by the Date of its reply.
func offset(call *history.Call) (least, most history.Time) {
	return call.Date - call.Done, call.Date + history.Second - call.Sent
}

func readClocks(h *history.History) *clocks {
	c, previous := &clocks{map[machine]spans{}}, map[machine]*history.Call{}
	all := calls(h)
	slices.SortFunc(all, func(a, b *history.Call) int { return cmp.Compare(a.Done, b.Done) })
	for _, call := range all {
		if call.Date == 0 || call.Done-call.Sent > history.Second { // a slow reply bounds too loosely to show a jump
			continue
		}
		if before := previous[machineOf(call)]; before != nil {
			least, most := offset(call)
			if was, wasMost := offset(before); least > wasMost || most < was {
				c.jumps[machineOf(call)] = append(c.jumps[machineOf(call)], span{before.Sent, call.Done})
			}
		}
		previous[machineOf(call)] = call
	}
	return c
}

// asOf bounds a reply's as_of on the recorder's clock. It cannot if the planner's clock was set meanwhile.
func (c *clocks) asOf(s *history.Search) (earliest, latest history.Time, ok bool) {
	stated := history.Time(s.Coverage.AsOf.UnixMicro())
	if c == nil {
		return stated, stated, true
	}
	least, most := offset(&s.Call)
	return stated - most, stated - least, s.Date != 0 && !c.jumps[machineOf(&s.Call)].touch(&s.Call)
}
