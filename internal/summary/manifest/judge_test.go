package manifest_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
)

// harbour has "erosion" and "tidewater" in a tier on the disk, and "flooding" in one on the heap.
func harbour() (*owner, *manifest.Manifest) {
	o := newOwner()
	first := note("survey-1207", "erosion at tidewater")
	first.Tags = []string{record.InstrumentTerm("lidar"), record.KeywordTerm("report")}
	o.write(append(notes("w", 9000), first))
	o.settle()
	o.write([]*record.Record{note("late", "flooding")})
	return o, o.settle()
}

func TestWhatRulesOut(t *testing.T) {
	o, m := harbour()
	var absent []string // more words than a pruner has keys for
	for i := range 70 {
		absent = append(absent, fmt.Sprint("kelp", i))
	}
	check := func(name string, q *query.Query, want manifest.Cause) {
		t.Helper()
		p := prunerOf(q)
		if got, own := p.Judge(m, o), o.JudgeSelf(p); got.Cause != want || !reflect.DeepEqual(own, got) || got.RuledOut() != (want != manifest.None) {
			t.Errorf("%s: %+v, by the owner %+v, want %v", name, got, own, want)
		}
		if got := ruledOut(t, q, m, o); got != (want != manifest.None) {
			t.Errorf("%s: ruled out through a keeper is %v", name, got)
		}
	}
	for _, text := range []string{
		"erosion", "flooding", "erosion OR kelp", "erosion AND tidewater", `"erosion at tidewater"`, `NOT "tidewater erosion"`, "NOT erosion", "NOT kelp",
		"kelp OR NOT erosion", "NOT (NOT kelp AND NOT erosion)", "NOT (kelp AND seal)", "xy*", "eros*", "erosion*",
		"tidewater*", "flood*", "floodin*", "erosion-at-tide*", `"eros* at"`, "NOT erosion-tide*", strings.Join(absent, " OR "),
	} {
		check(text, textQuery(text), manifest.None)
	}
	for _, text := range []string{
		"kelp", "kelp OR seal", "erosion AND kelp", "erosion AND flooding", `"erosion kelp"`, `"tidewater erosion"`, `"erosion tidewater"`, "kelp AND NOT erosion", "NOT (NOT kelp)",
		"NOT (erosion OR NOT kelp)", "(erosion AND kelp) OR (flooding AND seal)", "kelp*", "erode*", "erosive*", "erosions*", "erosion-kelp*", `"tidewater erosion a*"`,
		"kelp AND (" + strings.Repeat("erosion OR ", 70) + "seal)",
	} {
		check(text, textQuery(text), manifest.Words)
	}
	home, away := box(9.9, 49.9, 10.1, 50.1), box(10.5, 50, 11, 51)
	lidar, sonar := record.InstrumentTerm("lidar"), record.InstrumentTerm("sonar")
	check("no condition", query.All(), manifest.None)
	check("home", query.All(query.Intersecting(home), query.Inside(home)), manifest.None)
	check("next bay", query.Intersecting(away), manifest.Area)
	check("centred at home", query.CentredIn(home), manifest.None)
	check("centred in the next bay", query.CentredIn(away), manifest.Area)
	check("not centred there", query.Negated(query.CentredIn(away)), manifest.None)
	check("within the next bay", query.All(query.Intersecting(home), query.Inside(away)), manifest.Area)
	check("other ocean", query.Intersecting(box(170, -10, -170, 10)), manifest.Area)
	check("later", query.Overlapping(record.Span{Start: 11e14, End: record.MaxTime}), manifest.Time)
	check("home, earlier", query.All(query.Overlapping(record.Span{End: 9e14}), query.Intersecting(home)), manifest.Time)
	check("one instrument of two", query.AnyTag(sonar, lidar), manifest.None)
	check("other instrument", query.AnyTag(sonar), manifest.Tags)
	check("an instrument as a keyword", query.AnyTag(record.KeywordTerm("lidar")), manifest.Tags)
	check("one id of two", query.AnyID("other", "survey-1207"), manifest.None)
	check("other id", query.AnyID("survey-1307"), manifest.Words)

	o = newOwner()
	m = o.settle()
	check("no records", query.All(), manifest.Empty)
}

func TestManyKeywordsBecomeKeys(t *testing.T) {
	o, records := newOwner(), notes("w", 3000)
	for i, r := range records {
		r.Tags = []string{record.KeywordTerm(fmt.Sprint(i)), record.InstrumentTerm(fmt.Sprint(i / 1000))}
	}
	o.write(records)
	m := o.settle()
	for tag, want := range map[string]bool{"2999": false, "3000": true} {
		if got := ruledOut(t, query.AnyTag(record.KeywordTerm(tag)), m, o); got != want {
			t.Errorf("keyword %s: ruled out is %v", tag, got)
		}
	}
	p := prunerOf(query.AnyTag(record.InstrumentTerm("3")))
	if j := p.Judge(m, kept{}); j.Cause != manifest.Tags || m.Size() > 2000 {
		t.Errorf("an absent instrument gives %+v, from a manifest of %d bytes", j, m.Size())
	}
}

func TestMissingLayersProveNothing(t *testing.T) {
	o, m := harbour()
	q := textQuery("kelp")
	if j := prunerOf(q).Judge(m, kept{}); j.RuledOut() || j.Evidence != (manifest.Evidence{Open: 1}) {
		t.Errorf("without the layers: %+v", j)
	}
	if ruledOut(t, q, m, kept{}) {
		t.Error("a keeper without the layers ruled it out")
	}
	if j := prunerOf(textQuery("erosion")).Judge(m, o); j.RuledOut() || j.Evidence != (manifest.Evidence{Has: 1}) {
		t.Errorf("with the layers: %+v", j)
	}
	if cause := prunerOf(q).Sift(&manifest.Atlas{}, nil).Of(m.Owner); cause != manifest.None {
		t.Errorf("the zero atlas misses by %v", cause)
	}
}

func TestFewAbsentWordsPassAllLayersTogether(t *testing.T) {
	o := newOwner()
	for i, n := range []int{60_000, 9000, 2600} {
		o.write(notes(fmt.Sprint("stem", i, "x"), n))
		o.settle()
	}
	m, passed := o.settle(), 0
	const tries = 50_000
	for i := range tries {
		if !prunerOf(wordQuery(fmt.Sprint("absent", i))).Judge(m, o).RuledOut() {
			passed++
		}
	}
	if len(m.Stack()) != 3 || passed > tries*15/10_000 {
		t.Errorf("%d of %d absent words pass %d tiers", passed, tries, len(m.Stack()))
	}
}

func TestGroupsAreEvenAndSplitInPlace(t *testing.T) {
	of := func(n int) *roster.Roster { return &roster.Roster{Members: make([]roster.Member, n)} }
	for n, want := range map[int]int{1: 1, 13: 1, 14: 2, 100: 8, 1000: 128, 10_000: 512} {
		if got := manifest.Groups(of(n)); got != want {
			t.Errorf("%d members are in %d groups, want %d", n, got, want)
		}
	}
	sizes, small, large := make([]int, 128), of(300), of(1000)
	for id := range wire.NodeID(1000) {
		group := manifest.Group(id, manifest.Groups(large))
		sizes[group]++
		if group%manifest.Groups(small) != manifest.Group(id, manifest.Groups(small)) {
			t.Fatalf("member %d left its group as the roster grew", id)
		}
	}
	if slices.Min(sizes) < 7 || slices.Max(sizes) > 8 {
		t.Errorf("groups of %v", sizes)
	}
}

func TestArchivesWithTheSameWordsErrApart(t *testing.T) {
	const archives, tries = 12, 20_000
	var ms []*manifest.Manifest
	layers := kept{}
	for id := range wire.NodeID(archives) {
		o := newOwner()
		o.cfg = o.store.Config(id, testKey)
		o.open(1)
		o.write(notes("w", 3000))
		ms = append(ms, o.settle())
		layers.fetch(ms[id], o)
	}
	for i := range tries {
		p, passed := prunerOf(wordQuery(fmt.Sprint("absent", i))), 0
		for _, m := range ms {
			if !p.Judge(m, layers).RuledOut() {
				passed++
			}
		}
		if passed > 2 {
			t.Fatalf("absent word %d passes %d of %d archives", i, passed, archives)
		}
	}
}

// Summaries that are stored, or that an earlier release made, have Cherokee in either case.
func TestNothingIsRuledOutByTheCaseOfCherokee(t *testing.T) {
	o := newOwner()
	r := must(record.Parse([]byte(`{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","name":"ꮳꮃꭹ"}}`)))
	r.Text, r.Tags = "dune ᏣᎳᎩ", []string{record.KeywordTerm("") + "ᏣᎳᎩ"}
	o.write([]*record.Record{r})
	m := o.settle()
	for _, q := range []*query.Query{
		textQuery("ꮳꮃꭹ"), textQuery(`"dune ᏣᎳᎩ"`), textQuery("ᏣᎳ*"), query.AnyTag(record.KeywordTerm("ᏣᎳᎩ")),
		must(cql2.Text("CASEI(name) = CASEI('ᏣᎳᎩ')")), must(cql2.Text("name = 'ꮳꮃꭹ'")),
	} {
		if ruledOut(t, q, m, o) {
			t.Errorf("%v is ruled out", q)
		}
	}
	if !ruledOut(t, textQuery("ᏣᎳᎩ AND kelp"), m, o) {
		t.Error("the other words rule nothing out")
	}
}

func TestASmallArchiveIsRuledOutWithNoKeeper(t *testing.T) {
	o := newOwner()
	for i := range 3 { // the last is after a restart
		if o.write(notes(fmt.Sprint("w", i, "x"), 100)); i == 2 {
			o.open(2)
		}
		if m := o.settle(); !ruledOut(t, wordQuery("kelp"), m, kept{}) || ruledOut(t, wordQuery("w0x7"), m, kept{}) {
			t.Errorf("wrong after %d writes", i+1)
		}
	}
}
