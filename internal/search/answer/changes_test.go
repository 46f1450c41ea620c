package answer

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
	"tidewater/internal/transport/ask"
)

func TestTheStartOfAPlannerThatMisplacesReadersHidesNoDelete(t *testing.T) {
	const old, upgraded = 1, 2
	b := newBench(t, "withdrawn") // whose store has no clock, and so remembers no change
	b.delete("withdrawn")
	b.cfg.Misplaces = func(planner wire.MachineID) bool { return planner == old }
	b.cfg.Incarnation = func() uint64 { return 1 }
	askFromStart := func(from wire.MachineID) {
		search := ask.Search{Bodies: firstPage.Limit, Page: firstPage, Since: new(changes.Place), Query: (&query.Query{}).Append(nil)}
		req := ask.Request{Op: ask.OpSearch, Budget: 750 * time.Millisecond, Payload: search.Append(nil)}
		if err := b.Receive(b.now, wire.ReturnAddress{Machine: from}, req.Append(nil)); err != nil {
			t.Fatal(err)
		}
		b.Serve()
	}
	for from, want := range map[wire.MachineID]ask.Outcome{old: ask.Forgotten, upgraded: ask.Whole} {
		askFromStart(from)
		if page, err := ask.ParseChanges(b.replies[len(b.replies)-1].Payload, "a", firstPage.Limit); err != nil || page.Outcome != want {
			t.Errorf("planner %d: outcome %d, want %d: %v", from, page.Outcome, want, err)
		}
	}
	b.cfg.Incarnation = nil
	if askFromStart(old); b.replies[len(b.replies)-1].Status != ask.Recovering {
		t.Error("a mirror does not leave that 410 to its node")
	}
}
