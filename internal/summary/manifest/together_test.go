package manifest_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
)

// wordy returns an archive whose words are each in a few to a thousand records. Their times lie a whole number of steps apart.
func wordy(d dice, step record.Time) (*owner, *manifest.Manifest, []*record.Record) {
	var records []*record.Record
	for i := range 6000 {
		words := make([]string, 2+d.IntN(4))
		for w := range words {
			words[w] = fmt.Sprint("w", d.IntN(16<<d.IntN(7)))
		}
		r := dated(fmt.Sprint("r", i), strings.Join(words, " "), float64(d.IntN(3)), now-step*record.Time(d.Int64N(int64(20*year/step))))
		switch d.IntN(40) {
		case 0:
			r.Sort += 30 * year
			r.Span = record.Span{Start: r.Sort, End: r.Sort}
		case 1, 2:
			r.Span.Start -= record.Time(d.Int64N(int64(year) >> d.IntN(16)))
		case 3, 4:
			r.Span.End += record.Time(d.Int64N(int64(5*year) >> d.IntN(16)))
		}
		records = append(records, r)
	}
	o := among(1000)
	o.write(records[:4500])
	o.settle()
	o.write(records[4500:]) // which go into an upper tier, with fewer spans
	return o, o.run(2 * time.Minute).Manifest, records
}

func TestNoMatchIsEliminatedAmongWordsWithManyUses(t *testing.T) {
	for seed, step := range []record.Time{1, day, 4 * year} {
		d := dice{rand.New(rand.NewPCG(uint64(seed), 2))}
		o, m, records := wordy(d, step)
		if len(m.Stack()) != 2 || !ruledOut(t, wordQuery("absent"), m, o) {
			t.Fatalf("seed %d: its %d tiers are not the two that were meant, or rule nothing out", seed, len(m.Stack()))
		}
		for _, r := range records {
			words := slices.Collect(r.Words())
			words = words[d.IntN(len(words)):]
			q := textQuery(pick(d, strings.Join(words, " AND "), `"`+strings.Join(words, " ")+`"`))
			if at := pick(d, r.Span.Start, r.Span.End); d.IntN(2) == 0 {
				q = query.All(q, query.Overlapping(record.Span{Start: pick(d, at, at-year, record.MinTime), End: pick(d, at, at+year, record.MaxTime)}))
			}
			if lon, _, _ := r.Shape.AsPoint(); d.IntN(4) == 0 {
				q = query.All(q, query.Intersecting(box(lon-0.1, 49.9, lon+0.1, 50.1)))
			}
			p := prunerOf(q)
			floored, claims := claimsOf(p, m)
			floor := int64(r.Sort + pick(d, 0, 1, 3*year))
			must(0, p.Check(claims, must(manifest.Prove(nil, p.AppendRequest(nil, claims, floor), o))))
			for judge, j := range map[string]manifest.Judgement{"a keeper": p.Judge(m, o), "a proof": proved(t, p, m, o), "a proof with a floor": *floored} {
				if j.RuledOut() || j.Bound() < int64(r.Sort) {
					t.Fatalf("seed %d: %s gives %v and the bound %d for %v, which %+v matches", seed, judge, j.Cause, j.Bound(), q, r)
				}
			}
		}
	}
}

func TestWordsWithAHundredUsesAreToldApart(t *testing.T) {
	d := dice{rand.New(rand.NewPCG(1, 3))}
	var records []*record.Record
	for i := range 40_000 { // each of 400 words has 100 records, and 20 words that follow it
		records = append(records, dated(fmt.Sprint("r", i), fmt.Sprint("w", i%400, " v", i%8000, " the"), 0, now-record.Time(d.Int64N(int64(20*year)))))
	}
	o := among(1000)
	o.write(records)
	m := o.settle()
	for name, c := range map[string]struct {
		search func(i int) *query.Query
		most   int
	}{
		"a word before the commonest": {func(i int) *query.Query { return textQuery(fmt.Sprintf(`"w%d the"`, i)) }, 50},
		"two words in one old year": {func(i int) *query.Query {
			return query.All(textQuery(fmt.Sprintf("w%d AND w%d", i, i+200)), query.Overlapping(record.Span{Start: now - 15*year, End: now - 14*year}))
		}, 20},
		"a word at an old instant": {func(i int) *query.Query {
			at := now - 10*year - record.Time(i)*10*day
			return query.All(wordQuery(fmt.Sprint("w", i)), query.Overlapping(record.Span{Start: at, End: at}))
		}, 50},
	} {
		passed := 0
		for i := range 200 {
			if !ruledOut(t, c.search(i), m, o) {
				passed++
			}
		}
		if passed > c.most {
			t.Errorf("%s: %d searches of 200 must ask the archive", name, passed)
		}
	}
}
