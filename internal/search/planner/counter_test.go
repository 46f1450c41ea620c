package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

func countBy(q *query.Query, g *bucket.Grouping, owners ...*owner) *bucket.Counter {
	c := &bucket.Counter{Grouping: g}
	for _, o := range owners {
		for _, r := range o.records {
			if q.Match(r) {
				g.KeysOf(r, func(key bucket.Key) { c.Add(key, 1) })
			}
		}
	}
	return c
}

// tagged has members with a few keywords each, but for 3 and 4, which have more than a reply may hold.
func tagged(t *testing.T) (*world, Request) {
	w, random := newWorld(t, 8, 1), rand.New(rand.NewPCG(1, 2))
	for m, o := range w.owners {
		for i := range []int{30, 30, 30, 2500, 2500, 30, 30, 30}[m] {
			w.add(m, fmt.Sprint(i), random.IntN(2_000_000), "dune")
			o.records[i].Tags = []string{record.KeywordTerm(fmt.Sprint(random.IntN(1 + i*i%5000)))}
		}
	}
	w.publish()
	req := w.request("dune", 0)
	req.Aggregate, req.Page.Groupings = true, []bucket.Grouping{{Kind: bucket.Keyword, Limit: 900}, {Kind: bucket.Month, Limit: 20}}
	return w, req
}

func (w *world) present(r Result) []*owner {
	return slices.DeleteFunc(slices.Clone(w.owners), func(o *owner) bool {
		return slices.ContainsFunc(r.Coverage.Missing, func(m coverage.Missing) bool { return m.Archive == o.archive })
	})
}

// aggregate holds every bucket that is shown to a scan of the archives that are not missing.
func (w *world) aggregate(req Request) Result {
	w.t.Helper()
	r := w.run(req).Finish(w.now)
	present := w.present(r)
	if want := len(scan(req.Query, query.Page{}, present...)); int(r.Count) != want || len(r.Counts.Archives) != len(present) {
		w.t.Fatalf("%d matches in %d archives, want %d in %d", r.Count, len(r.Counts.Archives), want, len(present))
	}
	for i, g := range bucket.Fix(req.Page.Groupings, r.Counts.Tables) {
		got, want := r.Counts.Tables[i], countBy(req.Query, &g, present...).Table()
		if len(got.Buckets) == 0 || len(got.Buckets) > req.Page.Groupings[i].Limit || !slices.Equal(got.Buckets, want.Buckets) || got.Overflow != want.Overflow {
			w.t.Fatalf("grouping %d:\n got %v\nwant %v", i, got, want)
		}
	}
	return r
}

func TestBucketsAreExactThoughRepliesAreCut(t *testing.T) {
	w, req := tagged(t)
	wantMissing(t, w.aggregate(req), coverage.Complete)
	if asks := []int{w.owners[2].asks, w.owners[3].asks}; !slices.Equal(asks, []int{1, 2}) {
		t.Errorf("asks: %v", asks)
	}
	w.owners[4].delay, w.owners[5].delay = 600*time.Millisecond, 600*time.Millisecond // after the keys are fixed, and too late to ask again
	wantMissing(t, w.aggregate(req), coverage.Partial, "a0004 timeout")
}

func TestAFailureSpoilsOnlyItsOwnBuckets(t *testing.T) {
	table := func(count int64, tables ...bucket.Table) func(ask.Op, *ask.Reply) {
		return func(op ask.Op, r *ask.Reply) {
			if op == ask.OpSearch {
				r.Payload = ask.AppendHits(nil, false, count)
				for _, t := range tables {
					r.Payload = ask.AppendTable(r.Payload, t)
				}
			}
		}
	}
	none := bucket.Table{Overflow: 2}
	day := func(n, count int64) bucket.Bucket { return bucket.Bucket{Key: bucket.Key{Number: n}, Count: count} }
	for name, c := range map[string]struct {
		alter func(ask.Op, *ask.Reply)
		want  string
	}{
		"no tables":    {table(2), "error"},
		"a wrong sum":  {table(2, none, bucket.Table{Buckets: []bucket.Bucket{day(0, 1)}}), "error"},
		"no month":     {table(2, none, bucket.Table{Buckets: []bucket.Bucket{day(3, 2)}}), "error"},
		"a key twice":  {table(2, none, bucket.Table{Buckets: []bucket.Bucket{day(0, 1), day(0, 1)}}), "error"},
		"always cut":   {table(2, none, bucket.Table{Overflow: 2, Cut: true}), "error"},
		"an older one": {func(_ ask.Op, r *ask.Reply) { r.Status = ask.Unsupported }, "unsupported"},
	} {
		t.Run(name, func(t *testing.T) {
			w, req := tagged(t)
			w.owners[6].alter = c.alter
			wantMissing(t, w.aggregate(req), coverage.Partial, "a0006 "+c.want)
		})
	}
	w, req := tagged(t)
	w.owners[3].before = func(round int) { w.owners[3].paused = round == 2 }
	wantMissing(t, w.aggregate(req), coverage.Partial, "a0003 timeout")
}

func TestBucketsAreChargedToTheSearchsMemory(t *testing.T) {
	w, req := tagged(t)
	req.Memory = memory.NewBudget(60 << 10).Open()
	wantMissing(t, w.aggregate(req), coverage.Partial, "a0003 budget", "a0004 budget")
}

// Among so many members a first ask has room for fewer buckets than these.
func TestAllBucketsThatAreAskedForByKeyAreCounted(t *testing.T) {
	w := newWorld(t, 2+firstBuckets/bucket.MaxTags, 1)
	for m, o := range w.owners {
		for i := range 1 + bucket.MaxTags*one(m == 0) {
			w.add(m, fmt.Sprint(i), 1, "dune")
			o.records[i].Tags = []string{record.KeywordTerm(fmt.Sprint(i))}
		}
	}
	w.publish()
	req := w.request("dune", 0)
	req.Aggregate, req.Page.Groupings = true, []bucket.Grouping{{Kind: bucket.Keyword, Limit: bucket.MaxTags}}
	first := w.aggregate(req).Counts.Tables
	req.Page.Groupings = bucket.Fix(req.Page.Groupings, first)
	again := w.aggregate(req)
	if wantMissing(t, again, coverage.Complete); again.Counts.ShortOf(first) != nil {
		t.Error("some buckets are lacking")
	}
}

func TestABucketIsShortIfAnotherRecordStandsInForItsLeastOrGreatestNumber(t *testing.T) {
	table := func(s bucket.Stats) []bucket.Table {
		return []bucket.Table{{Buckets: []bucket.Bucket{{Count: 2}}, Stats: []bucket.Stats{s}}}
	}
	earlier := bucket.Stats{Count: 2, Min: 1, Max: 5}
	for now, want := range map[bucket.Stats]bool{earlier: false, {Count: 2, Min: 0, Max: 6}: false, {Count: 2, Min: 2, Max: 5}: true, {Count: 2, Min: 1, Max: 4}: true, {}: true} {
		if got := (&Counts{Tables: table(now)}).ShortOf(table(earlier)); (got != nil) != want {
			t.Errorf("with %+v, these are short: %v", now, got)
		}
	}
}
