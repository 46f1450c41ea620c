package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// hiddenKeyword has three members with two records for each keyword of their own, and one for the keyword of all.
func hiddenKeyword(t *testing.T) (*world, Request) {
	w := newWorld(t, 3, 1)
	for m, o := range w.owners {
		for i := range 2*bucket.MaxTags + 1 {
			w.add(m, fmt.Sprint(i), 0, "dune")
			o.records[i].Tags = []string{record.KeywordTerm(fmt.Sprint(m, "-", i/2))}
		}
		o.records[2*bucket.MaxTags].Tags[0] = record.KeywordTerm("shared")
	}
	w.publish()
	req := w.request("dune", 0)
	req.Aggregate, req.Page.Groupings = true, []bucket.Grouping{{Kind: bucket.Keyword, Limit: 1}}
	return w, req
}

func TestTheBucketsShownAreTheLargest(t *testing.T) {
	w, req := hiddenKeyword(t)
	if got := w.aggregate(req).Counts.Tables[0]; got.Buckets[0].Key.Text != "shared" || got.MayHideLarger(1) {
		t.Errorf("%+v, and another has 3", got)
	}
}

func TestAnAnswerSaysIfALargerBucketMayBeHidden(t *testing.T) {
	for name, fault := range map[string]func(*owner){
		"no time for a deeper ask": func(o *owner) { o.delay = 250 * time.Millisecond },
		"a deeper reply is lost": func(o *owner) {
			o.alter = func(_ ask.Op, r *ask.Reply) { r.ID *= uint64(one(o.asks != 2)) }
		},
		"a deeper ask is shed": func(o *owner) {
			o.alter = func(_ ask.Op, r *ask.Reply) {
				if o.asks == 2 {
					r.Status = ask.Busy
				}
			}
		},
	} {
		w, req := hiddenKeyword(t)
		for _, o := range w.owners {
			fault(o)
		}
		r := w.aggregate(req)
		if got := r.Counts.Tables[0]; r.Coverage.Status != coverage.Complete || !got.MayHideLarger(1) || got.Beyond < 3 {
			t.Errorf("%s: %+v, %+v", name, got, r.Coverage)
		}
	}
}

func TestNoBucketThatIsLeftOutPassesTheBound(t *testing.T) {
	proved := 0
	const seeds = 24
	for seed := range uint64(seeds) {
		w, random := newWorld(t, 4, 1), rand.New(rand.NewPCG(seed, 0))
		keys := 1500 + random.IntN(3000)
		for m, o := range w.owners {
			for i := range 40 {
				w.add(m, fmt.Sprint(i), 0, "dune")
				for range 80 {
					o.records[i].Tags = append(o.records[i].Tags, record.KeywordTerm(fmt.Sprint(random.IntN(1+random.IntN(keys)))))
				}
				slices.Sort(o.records[i].Tags)
				o.records[i].Tags = slices.Compact(o.records[i].Tags)
			}
			o.delay = []time.Duration{0, 0, 0, 200 * time.Millisecond, 600 * time.Millisecond}[random.IntN(5)*min(m, 1)]
		}
		w.publish()
		req, limit := w.request("dune", 0), []int{1, 20, 400, bucket.MaxTags}[seed%4]
		req.Aggregate, req.Page.Groupings = true, []bucket.Grouping{{Kind: bucket.Keyword, Limit: limit}}
		r := w.aggregate(req)
		got, all := r.Counts.Tables[0], countBy(req.Query, &bucket.Grouping{Kind: bucket.Keyword, Limit: keys}, w.present(r)...).Table()
		for _, b := range all.Buckets {
			if _, shown := slices.BinarySearchFunc(got.Buckets, b, bucket.ByKey); !shown && b.Count > got.Beyond {
				t.Fatalf("seed %d: %v is left out, and the bound is %d", seed, b, got.Beyond)
			}
		}
		proved += one(!got.MayHideLarger(limit))
	}
	if proved < seeds/2 || proved == seeds {
		t.Errorf("%d of %d answers were proved", proved, seeds)
	}
}

func TestAWriteBetweenTwoAsksHidesNoBucketUnsaid(t *testing.T) {
	w, req := hiddenKeyword(t)
	o := w.owners[0]
	o.delay = 250 * time.Millisecond // too long for a deeper ask
	o.alter = func(ask.Op, *ask.Reply) {
		if o.asks == 1 {
			for _, r := range o.records[:500] {
				r.Tags = append(r.Tags, record.KeywordTerm("new"))
			}
			o.seq++
		}
	}
	if got := w.aggregate(req).Counts.Tables[0]; got.Buckets[0].Key.Text != "new" && got.Beyond < 500 {
		t.Errorf("a keyword got 500 records, and the answer is %+v", got)
	}
}
