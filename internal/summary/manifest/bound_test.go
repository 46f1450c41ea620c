package manifest_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

const (
	now  record.Time = 18e14 // by an owner's clock, at its start
	day  record.Time = 86400e6
	year             = 365 * day
)

func dated(id, text string, lon float64, at record.Time) *record.Record {
	return &record.Record{ID: id, Text: text, Shape: geo.Point(lon, 50), Sort: at, Span: record.Span{Start: at, End: at}}
}

// TestBoundsFollowWordsPlacesAndTimes has a busy home at 10° east, and strays at 20°.
func TestBoundsFollowWordsPlacesAndTimes(t *testing.T) {
	o := among(1000)
	records := []*record.Record{
		dated("old gull", "gull seal", 10, now-5*year), dated("stray", "kelp", 20, now-10*year), dated("later stray", "seal", 20, now-2*year),
		dated("gull", "gull", 10, now-2*year-90*day), dated("old", "wreck", 10, now-20*year), dated("misdated", "typo", 30, now+50*year),
	}
	for i := range 5000 {
		records = append(records, dated(fmt.Sprint("r", i), fmt.Sprint("shore kelp w", i), 10, now-day-record.Time(i)*day/2))
	}
	for i := range 25 {
		records = append(records, dated(fmt.Sprint("buoy", i), "buoy", 0, now-9*year))
		records[len(records)-1].Shape = geo.Point(29.1+float64(i%5)/4, 49.6+float64(i/5)/4)
	}
	o.write(records)
	o.settle()
	o.write([]*record.Record{dated("fresh", "shore otter", 10, now)})
	m := o.run(10 * time.Second).Manifest

	home, away := query.Intersecting(box(9.9, 49.9, 10.1, 50.1)), query.Intersecting(box(19.9, 49.9, 20.1, 50.1))
	until := func(end record.Time) *query.Query {
		return query.Overlapping(record.Span{Start: record.MinTime, End: end})
	}
	for _, c := range []struct {
		name        string
		q           *query.Query
		least, most record.Time
	}{
		{"everything", query.All(), now + 50*year, now + 51*year},
		{"up to the present", until(now + day), now, now},
		{"up to a year without records", until(now - 15*year), now - 20*year, now - 20*year + 26*day},
		{"home", home, now, now},
		{"the strays", away, now - 2*year, now - 2*year + day},
		{"a fresh word", wordQuery("otter"), now, now},
		{"a word that the fresh record lacks", wordQuery("kelp"), now - day, now - day},
		{"that word at home", query.All(home, wordQuery("kelp")), now - day, now - day},
		{"that word among the strays", query.All(away, wordQuery("kelp")), now - 10*year, now - 8*year},
		{"an old word", wordQuery("wreck"), now - 20*year, now - 20*year + 30*day},
		{"an old word beyond the depth at home", query.All(home, wordQuery("wreck")), now - 20*year, now - 16*year},
		{"two that last met long before either's last use", textQuery("seal AND gull"), now - 5*year, now - 5*year + 7*day},
		{"the newer of two", textQuery("wreck OR seal"), now - 2*year, now - 3*year/2},
		{"one of them negated", textQuery("wreck OR NOT seal"), now + 50*year, now + 51*year},
	} {
		p := prunerOf(c.q)
		for judge, j := range map[string]manifest.Judgement{"a keeper": p.Judge(m, o), "a proof": proved(t, p, m, o)} {
			if bound := record.Time(j.Bound()); j.RuledOut() || bound < c.least || bound > c.most {
				t.Errorf("%s, by %s: %v, bound %v, want %v to %v", c.name, judge, j.Cause, bound, c.least, c.most)
			}
		}
	}
	for name, q := range map[string]*query.Query{
		"a word of home in a large bay":   query.All(query.Intersecting(box(29, 49.5, 30.4, 50.9)), wordQuery("shore")),
		"two words that never meet":       textQuery("wreck AND seal"),
		"a word between two of its uses":  query.All(wordQuery("gull"), query.Overlapping(record.Span{Start: now - 4*year, End: now - 3*year})),
		"a word before its first use":     query.All(wordQuery("shore"), until(now-9*year)),
		"a phrase in the wrong order":     textQuery(`"seal gull"`),
		"a word of home among the strays": query.All(away, wordQuery("shore")),
		"an old word since a later year":  query.All(wordQuery("wreck"), query.Overlapping(record.Span{Start: now - 10*year, End: record.MaxTime})),
	} {
		for _, page := range []query.Page{{}, {Count: true}, {Order: query.Oldest}, {Order: query.Relevance}} {
			if !proved(t, manifest.NewPruner(q, page), m, o).RuledOut() {
				t.Errorf("%s is not ruled out for %+v", name, page)
			}
		}
	}
	oldest := manifest.NewPruner(away, query.Page{Order: query.Oldest}).Judge(m, o)
	if first := -record.Time(oldest.Bound()); first > now-10*year || first < now-10*year-day {
		t.Errorf("the oldest stray is bounded by %v", first)
	}
}

func TestAKeeperSendsOnlyTheProofsThatPassTheFloor(t *testing.T) {
	o, m := harbour()
	for _, c := range []struct {
		text  string
		floor int64
		want  tier.Outcome
	}{
		{"erosion", 1e15, manifest.NotUnderFloor}, {"erosion", 1e15 + 1, manifest.Proved}, {"erosion", manifest.NoFloor, manifest.Proved},
		{"erosion", math.MinInt64, manifest.NotUnderFloor}, {"kelp", math.MinInt64, manifest.Proved},
		{"eros*", 1e15 + 1, manifest.NotUnderFloor}, {"erosion AND flooding", math.MinInt64, manifest.Proved},
	} {
		p := prunerOf(textQuery(c.text))
		j, claims := claimsOf(p, m)
		err := p.Check(claims, must(manifest.Prove(nil, p.AppendRequest(nil, claims, c.floor), o)))
		if err != nil || claims[0].Outcome != c.want || (j.Open == 0) != (c.want == manifest.Proved) {
			t.Errorf("%+v: outcome %d, %+v, %v", c, claims[0].Outcome, j, err)
		}
	}
}

func TestWordsThatAreProvedApartOrTwiceStillMeet(t *testing.T) {
	o, m := harbour()
	for text, want := range map[string]bool{"erosion AND flooding": true, "erosion AND tidewater": false} {
		p := prunerOf(textQuery(text))
		j, claims := claimsOf(p, m)
		for _, i := range []int{1, 1, 0, 1} {
			if err := p.Check(claims[i:i+1], must(manifest.Prove(nil, p.AppendRequest(nil, claims[i:i+1], manifest.NoFloor), o))); err != nil {
				t.Fatal(err)
			}
		}
		if j.RuledOut() != want {
			t.Errorf("%s: %+v", text, j)
		}
	}
}

func TestBadgesTellRecordsOfOneSecondApart(t *testing.T) {
	o := newOwner()
	o.write([]*record.Record{note("a", "kelp otter"), note("b", "seal gull")})
	if m := o.settle(); !ruledOut(t, textQuery("kelp AND seal"), m, o) || ruledOut(t, textQuery("gull AND seal"), m, o) {
		t.Error("the words of two records meet, or those of one do not")
	}
}

func TestTheEmptyWordBoundsAnAreaThatACellBlurs(t *testing.T) {
	o := newOwner()
	var records []*record.Record
	for i := range 40_000 { // every other square has an old record
		records = append(records, dated(fmt.Sprint("r", i), "", 0, now-year*record.Time(1+i%2*20)))
		records[i].Shape = geo.Point(float64(i%200)/4+0.1, float64(i/200)/4+0.1)
	}
	o.write(records)
	m, p := o.settle(), prunerOf(query.Intersecting(box(10.3, 10.05, 10.4, 10.2)))
	if bare, j := p.Judge(m, kept{}), proved(t, p, m, o); !p.IsEmptyWord(0) || bare.Bound() < int64(now-year) || j.RuledOut() || j.Bound() > int64(now-18*year) {
		t.Errorf("the bound goes from %v to %v", record.Time(bare.Bound()), record.Time(j.Bound()))
	}
}
