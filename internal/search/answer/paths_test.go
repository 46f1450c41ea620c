package answer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/model/query/querytest"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/ask"
)

// Every search of a bench is costly enough to be cached.
func TestCachedRepliesGiveThePlainAnswer(t *testing.T) {
	b, random, records := newBench(t), rand.New(rand.NewPCG(1, 1)), make([]*record.Record, 60)
	write := func(i int) {
		var err error
		records[i], err = record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%d","geometry":{"type":"Point","coordinates":[%d,0]},"properties":{%s"datetime":"20%d-01-01T00:00:00Z","title":%q}}`,
			i, random.IntN(40), querytest.Properties(random), 10+random.IntN(20), []string{"dune", "dune grass", "dune dune grass"}[random.IntN(3)]))
		if err != nil {
			t.Fatal(err)
		}
		b.apply(store.Op{Record: records[i]})
	}
	for i := range records {
		write(i)
	}
	q, asks := &query.Query{Op: query.Word, Words: []string{"dune"}}, uint64(0)
	wantScan := func(p query.Page) []query.Position {
		var want, got []query.Position
		for _, r := range records {
			if at := p.Position(r, "a", q.ScoredWords()); p.After == nil || at.Compare(*p.After) > 0 {
				want = append(want, at)
			}
		}
		slices.SortFunc(want, query.Position.Compare)
		search := ask.Search{Bodies: p.Limit, Page: p, Query: q.Append(nil)}
		req := ask.Request{Op: ask.OpSearch, Budget: time.Second, Payload: search.Append(nil)}
		if err := b.Receive(b.now, wire.ReturnAddress{Machine: 1}, req.Append(nil)); err != nil {
			t.Fatal(err)
		}
		b.Serve()
		hits, err := ask.ParseHits(b.replies[len(b.replies)-1].Payload, "a", &p)
		for _, hit := range hits.List {
			got = append(got, hit.Position("a"))
		}
		if asks++; err != nil || !slices.Equal(got, want[:p.Limit]) {
			t.Fatalf("%+v: got %v and %v, want %v", p, got, err, want[:p.Limit])
		}
		return got
	}
	for range 3 {
		for _, p := range querytest.EveryOrder(query.Page{Limit: 7, Weights: query.WeightsOf(100, 400, []int64{7})}) {
			for range 3 {
				wantScan(p)
				p.After = &wantScan(p)[p.Limit-1]
			}
		}
		for range 20 {
			write(random.IntN(len(records)))
		}
	}
	if cached := b.Stats.Cached.Load(); cached != asks/2 {
		t.Errorf("%d of %d replies came from the cache", cached, asks)
	}
}
