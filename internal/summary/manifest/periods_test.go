package manifest_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
)

func around(lon float64) *query.Query {
	return query.Intersecting(box(lon-0.05, 49.95, lon+0.05, 50.05))
}

func during(start, end record.Time) *query.Query {
	return query.Overlapping(record.Span{Start: start, End: end})
}

func TestAPlaceIsRuledOutBetweenTwoVisitsThoughTheArchiveWasBusy(t *testing.T) {
	o := among(1000)
	records := []*record.Record{dated("first", "kelp", 20, now-20*year), dated("last", "kelp", 20, now-2*year), dated("long", "kelp", 30, now-20*year), dated("late", "kelp", 30, now-year)}
	records[2].Span.End = now - 9*year
	for i := range 3000 {
		records = append(records, dated(fmt.Sprint("r", i), fmt.Sprint("kelp w", i), 10, now-day-record.Time(i)*3*day))
	}
	o.write(records)
	m := o.settle()
	for _, page := range []query.Page{{}, {Count: true}, {Order: query.Oldest}} {
		judge := func(conditions ...*query.Query) bool {
			return proved(t, manifest.NewPruner(query.All(conditions...), page), m, o).RuledOut()
		}
		window := during(now-11*year, now-10*year)
		if !judge(around(20), window) || !judge(around(20), window, wordQuery("kelp")) || judge(around(30), window) || judge(around(10), window) {
			t.Errorf("%+v: only the place with no record in that year is to be ruled out", page)
		}
	}
	if j := proved(t, prunerOf(query.All(around(20), during(record.MinTime, now-10*year))), m, o); j.RuledOut() || j.Bound() > int64(now-11*year) {
		t.Errorf("with no start: %v, and the bound is %v", j.Cause, record.Time(j.Bound()))
	}
}

func TestPeriodsHideNoMatchAtTheirEdges(t *testing.T) {
	ruled := 0
	for seed := range uint64(12) {
		rng, o := rand.New(rand.NewPCG(seed, 0)), among(1000)
		edge := func() record.Time {
			period := entry.PeriodOf(entry.Floor(now)) - entry.Period(2+rng.IntN(14))
			return record.Time(period.End())*1e6 + []record.Time{-1, 0, 1, 999_999, 1e6, 1e6 + 1, 40 * day}[rng.IntN(7)]
		}
		var all []*record.Record
		var m *manifest.Manifest
		for _, batch := range []int{60, 8, 2} { // the last may be in no tier
			for range batch {
				r := dated(fmt.Sprint("r", len(all)), []string{"kelp", "seal"}[rng.IntN(2)], float64(rng.IntN(20)), edge())
				if other := edge(); rng.IntN(5) == 0 {
					r.Span = record.Span{Start: min(r.Sort, other), End: max(r.Sort, other)}
					r.Sort = []record.Time{r.Span.Start, r.Span.End, edge()}[rng.IntN(3)]
				}
				all = append(all, r)
			}
			if o.write(all[len(all)-batch:]); batch > 2 {
				m = o.settle()
			} else if next := o.run(30 * time.Second); next.Manifest != nil {
				m = next.Manifest
			}
		}
		for range 1500 {
			lon, a, b, worded := float64(rng.IntN(20)), edge(), edge(), rng.IntN(2) == 0
			span := []record.Span{{Start: min(a, b), End: max(a, b)}, {Start: a, End: a}, {Start: a - year, End: a}, {Start: record.MinTime, End: a}}[rng.IntN(4)]
			q, best := query.All(around(lon), query.Overlapping(span)), record.MinTime-1
			if worded {
				q = query.All(q, wordQuery("kelp"))
			}
			for _, r := range all {
				if r.Shape.Bounds().West == lon && r.Span.Overlaps(span) && (!worded || r.Text == "kelp") {
					best = max(best, r.Sort)
				}
			}
			p := manifest.NewPruner(q, query.Page{Count: rng.IntN(4) == 0})
			j, claims := claimsOf(p, m)
			rng.Shuffle(len(claims), func(i, k int) { claims[i], claims[k] = claims[k], claims[i] })
			for i := range claims { // one at a time, and under any floor
				floor := []int64{manifest.NoFloor, int64(edge())}[rng.IntN(2)]
				if err := p.Check(claims[i:i+1], must(manifest.Prove(nil, p.AppendRequest(nil, claims[i:i+1], floor), o))); err != nil {
					t.Fatal(err)
				}
			}
			for _, j := range []manifest.Judgement{*j, p.Judge(m, o)} {
				if best >= record.MinTime && (j.RuledOut() || j.Bound() < int64(best)) {
					t.Fatalf("seed %d: %v has a match at %v: %v, bound %v", seed, q, best, j.Cause, record.Time(j.Bound()))
				} else if j.Cause == manifest.Time {
					ruled++
				}
			}
		}
	}
	if ruled < 1000 {
		t.Errorf("only %d were ruled out by time", ruled)
	}
}

func TestTheTiersOfTheLastReleaseAreNotTakenToHavePeriods(t *testing.T) {
	p := prunerOf(query.All(query.Intersecting(box(-180, -90, 180, 90)), during(record.MinTime, now+year)))
	for form := range forms {
		_, _, m := twoVersions(form)
		if j := p.Judge(m, kept{}); j.RuledOut() || j.Open&p.Periods() == 0 != (form == "released") {
			t.Errorf("%s: %v, and the open keys are %b", form, j.Cause, j.Open)
		}
	}
}
