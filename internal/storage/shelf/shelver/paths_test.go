package shelver

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/query/querytest"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
)

func TestEveryPathGivesThePlainAnswer(t *testing.T) {
	type signs struct{ shares, floors, bodies, hedges uint64 }
	for name, c := range map[string]struct {
		shelves, limit int
		within, work   time.Duration // the shelves take up to that
		sign           func(signs) uint64
	}{
		"shares":           {14, 40, 5 * time.Second, time.Millisecond, func(n signs) uint64 { return n.shares }},
		"waves":            {8, 3, 200 * time.Millisecond, time.Millisecond, func(n signs) uint64 { return n.floors }},
		"bodies come last": {5, 90, 200 * time.Millisecond, time.Millisecond, func(n signs) uint64 { return n.bodies }},
		"hedges":           {7, 20, 5 * time.Second, time.Second, func(n signs) uint64 { return n.hedges }},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, c.shelves, 1000, func(r *rig) {
				r.ofEachKind = true
				all := r.loadUnevenly(2)
				for _, id := range []string{"r5", "r205", "new"} { // the head has some too
					made := r.record(id, "narwhal")
					_, err := r.head.Apply([]store.Op{{Record: made}})
					r.must(err)
					all = append(slices.DeleteFunc(all, func(old *record.Record) bool { return old.ID == id }), made)
				}
				var n signs
				r.watch(func(req *shelf.Request) {
					if p, _ := query.ParsePage(req.Page); req.Op == shelf.OpSearch && p.Floor != nil {
						n.floors++
					}
					if req.Op == shelf.OpSearch && req.At < uint64(c.limit) {
						n.shares++
					} else if req.Op == shelf.OpBodies {
						n.bodies++
					}
				})
				for _, word := range []string{"survey", "narwhal"} {
					q := &query.Query{Op: query.Word, Words: []string{word}}
					for _, p := range querytest.EveryOrder(query.Page{Limit: c.limit, Weights: query.WeightsOf(100, 400, []int64{7})}) {
						for turn := range 4 {
							for i := range r.shelves {
								r.change(i, func(m *machine) { m.work = c.work >> r.IntN(10) })
							}
							if p.Count = turn%2 == 1; turn >= 2 {
								p.After = new(p.Position(all[r.IntN(len(all))], "a", q.ScoredWords()))
							}
							r.wantScan(all, q, p, store.Fetch{Hits: c.limit, Bytes: 1 << 20}, c.within)
						}
					}
				}
				r.watch(nil)
				if n.hedges = r.head.Shelves().Stats.Hedges.Load(); c.sign(n) == 0 {
					r.Errorf("no search took the path: %+v", n)
				}
			})
		})
	}
}
