package planner

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/query/querytest"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// taken counts the signs that searches have taken each path.
type taken struct{ short, pieces, outranked, floors, tallies int }

// ofEachKind returns members whose records have every kind of value. The last has a third of them.
func ofEachKind(t *testing.T, members, records, padding int) *world {
	w, random := newWorld(t, members, 1), rand.New(rand.NewPCG(uint64(members), 5))
	for i := range records {
		m := members - 1 - random.IntN(members)*min(i%3, 1)
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%d","geometry":{"type":"Point","coordinates":[%d,%d]},"properties":{%s"data":%q,"datetime":%q,"title":%q}}`,
			i, random.IntN(40), random.IntN(40), querytest.Properties(random), strings.Repeat("x", padding),
			time.Unix(int64(m%7*100+random.IntN(150))*86400, 0).UTC().Format(time.RFC3339), []string{"dune grass", "dune dune grass", "dune", "grass"}[random.IntN(4)]))
		must(t, err)
		w.owners[m].records, w.owners[m].seq = append(w.owners[m].records, r), uint64(i+1)
	}
	w.publish()
	return w
}

// world.search holds each page to a scan.
func TestEveryPathGivesThePlainAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		members, records, padding, limit int
		claimed                          int64 // records of each archive
		rtt                              time.Duration
		sign                             func(taken) int
	}{
		"short asks":      {members: 70, records: 1200, limit: 30, claimed: 10e6, rtt: 50 * ms, sign: func(n taken) int { return n.short }},
		"pieces":          {members: 2, records: 30, padding: 300_000, limit: 14, rtt: ms, sign: func(n taken) int { return n.pieces }},
		"outranking":      {members: 150, records: 700, limit: 5, rtt: ms, sign: func(n taken) int { return n.outranked }},
		"floors":          {members: 30, records: 500, limit: 8, rtt: ms, sign: func(n taken) int { return n.floors }},
		"keepers' counts": {members: fewWeighed + 1, records: 300, limit: 10, rtt: ms, sign: func(n taken) int { return n.tallies }},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := ofEachKind(t, c.members, c.records, c.padding), taken{}
			w.enlarge(c.claimed, func(int) bool { return c.claimed > 0 })
			w.asked = func(s ask.Search) {
				n.short, n.pieces, n.floors = n.short+one(s.Page.Limit < c.limit && s.Resumes == 0), n.pieces+one(s.Resumes != 0), n.floors+one(s.Page.Floor != nil)
			}
			for _, o := range w.owners {
				o.link.RTT, o.alter = c.rtt, func(op ask.Op, _ *ask.Reply) { n.tallies += one(op == ask.OpTally) }
			}
			for _, page := range querytest.EveryOrder(query.Page{Limit: c.limit}) {
				req := w.request("dune", 0)
				req.Page = page
				for turn := range 3 - one(c.padding > 0) {
					req.Page.Count = turn == 1
					w.owners[c.members-1].generous = turn > 0 && c.claimed > 0 // a short reply then has all its records
					r, _ := w.search(req)
					if wantMissing(t, r, coverage.Complete); page.Order == query.Relevance && c.claimed == 0 {
						wantWeights(t, name, r.Weights, w.oneIndex(req), rounding)
					}
					n.outranked += r.Coverage.Outranked
					req.Page.After, req.Page.Weights = &r.Hits[len(r.Hits)-1].Position, r.Weights
				}
			}
			if c.sign(n) == 0 {
				t.Errorf("no search took the path: %+v", n)
			}
		})
	}
}
