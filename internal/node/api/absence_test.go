package api

import (
	"context"
	"log/slog"
	"net/http"
	"testing"

	"tidewater/internal/base/memory"
	"tidewater/internal/search/planner"
)

// echoing is a machine whose roster the members confirm, if they are asked and it is current.
type echoing struct {
	*fakeNode
	current bool
}

func (e echoing) Search(ctx context.Context, req planner.Request) planner.Result {
	result := e.fakeNode.Search(ctx, req)
	result.RosterEchoed = e.current && len(req.After) == len(e.chain.Current().Members)
	return result
}

func TestAMirrorProvesNoAbsenceByBeatsAlone(t *testing.T) {
	for current, want := range map[bool]int{true: http.StatusNotFound, false: http.StatusServiceUnavailable} {
		f := start(t)
		f.cfg.OfMirror = true
		srv := unstarted(t, Handler(f.cfg, echoing{f.fakeNode, current}, slog.New(slog.DiscardHandler)), memory.NewBudget(transitBudget))
		srv.Start()
		f.url = srv.URL
		for _, path := range []string{"crew", "crew/items", "crew/items/r", "crew/queryables", "crew/schema", "crew/aggregations", "all/items/r"} {
			f.call(want, "GET /collections/"+path, "")
		}
		f.call(http.StatusNotFound, "GET /collections/a0001/items/r", "")
	}
}
