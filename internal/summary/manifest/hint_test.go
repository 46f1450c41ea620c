package manifest_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
)

// TestProofsBearHintsOut draws searches that mostly have no match. Hints must change no judgement, and the proofs that they
// call decisive must give the bound that they foretold, unless two words do meet.
func TestProofsBearHintsOut(t *testing.T) {
	d := dice{rand.New(rand.NewPCG(3, 4))}
	o, m, records := wordy(d, day)
	word := func() string { return fmt.Sprint("w", d.IntN(16<<d.IntN(8))) }
	var lowered, met int
	for range 2000 {
		q := textQuery(pick(d, word(), word()+" AND "+word(), word()+" OR "+word(), `"`+word()+" "+word()+`"`, word()+" AND ("+word()+" OR "+word()+")"))
		if d.IntN(3) == 0 {
			q = query.All(q, query.Intersecting(box(0.9, 49.9, 1.1, 50.1)))
		}
		if d.IntN(3) == 0 {
			q = query.All(q, query.Overlapping(record.Span{Start: now - year*record.Time(d.IntN(20)), End: record.MaxTime}))
		}
		p := prunerOf(q)
		j, claims := claimsOf(p, m)
		evidence, bound := j.Evidence, j.Bound()
		var hints []manifest.Hint
		var order []int
		for i := range claims {
			c := claims[i : i+1]
			must(0, p.Check(c, must(manifest.Prove(nil, p.AppendHinting(nil, c, manifest.NoFloor, manifest.OnlyHints), o))))
			if !c[0].Hinted || j.Evidence != evidence || j.Bound() != bound || j.RuledOut() {
				t.Fatalf("%v: %+v is no hint, or left %+v", q, c[0], j)
			}
			hints, order = append(hints, manifest.Hint{Hint: c[0].Hint, Key: c[0].Key}), append(order, c[0].Key)
		}
		forecast, meets, decisive := p.Forecast(j, hints), p.MustMeet(j, hints, manifest.NoMatch), p.Decisive(j, hints, manifest.NoMatch, order)
		for i, c := range claims {
			if decisive&(1<<c.Key) != 0 {
				must(0, p.Check(claims[i:i+1], must(manifest.Prove(nil, p.AppendRequest(nil, claims[i:i+1], manifest.NoFloor), o))))
			}
		}
		switch {
		case forecast == bound:
		case j.RuledOut() || j.Bound() <= forecast:
			lowered++
		case meets && slices.ContainsFunc(records, func(r *record.Record) bool { return int64(r.Sort) > forecast && q.Match(r) }):
		case meets:
			met++
		default:
			t.Fatalf("%v: the hints %+v foretold %d, and the proofs of %b give %d", q, hints, forecast, decisive, j.Bound())
		}
	}
	if lowered < 1000 || met > lowered/5 { // so small a tier has badges of two bits
		t.Errorf("%d forecasts held, and in %d searches the words seemed to meet", lowered, met)
	}
}
