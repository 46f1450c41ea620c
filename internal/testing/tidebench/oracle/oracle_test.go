package oracle

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/peterstace/simplefeatures/geom"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/testing/tidebench/mix"
)

// The searches of these tests run from began to ended, and are as of asOf.
const asOf, began, ended = 1000, 2000, 3000

// A document is a record as the twin knows it: by its JSON alone, with another library's geometry.
type document struct {
	record     *record.Record // for filters, which the twin reads as a node does
	ID         string
	Geometry   *geom.Geometry
	Properties struct {
		Datetime              *time.Time
		Start                 time.Time `json:"start_datetime"`
		End                   time.Time `json:"end_datetime"`
		Title, Description    string
		Instruments, Keywords []string
	}
	item Item
	text string
}

type twin struct {
	corpus    *corpus.Corpus
	names     []string
	documents []*document // in the order of a page
}

var theTwin = sync.OnceValue(func() *twin {
	c, _ := corpus.New(corpus.Spec{Name: corpus.Measured, Seed: 5, Archives: 8, Records: 6000})
	w := &twin{corpus: c}
	for number := range c.Members {
		w.names = append(w.names, fmt.Sprintf("a%04d", number))
		for index := range uint64(c.Members[number].Size) {
			w.documents = append(w.documents, w.read(corpus.Version{Key: corpus.Key{Archive: number, Index: index}}))
		}
	}
	slices.SortFunc(w.documents, func(a, b *document) int {
		if order := b.Properties.Start.Compare(a.Properties.Start); order != 0 {
			return order
		}
		return strings.Compare(a.item.Archive+a.ID, b.item.Archive+b.ID)
	})
	return w
})

func (w *twin) read(v corpus.Version) *document {
	var r corpus.Record
	w.corpus.Fill(&r, v)
	d, line := new(document), w.corpus.AppendJSON(nil, &r)
	if err := json.Unmarshal(line, d); err != nil {
		panic(err)
	}
	d.record, _ = record.Parse(line)
	p := &d.Properties
	if p.Datetime != nil {
		p.Start, p.End = *p.Datetime, *p.Datetime
	}
	d.item = Item{w.names[v.Archive], d.ID, line}
	d.text = " " + strings.ToLower(strings.Join(append([]string{p.Title, strings.TrimSuffix(p.Description, ".")}, p.Keywords...), " | ")) + " "
	return d
}

func (d *document) has(term string) bool {
	if word, negated := strings.CutPrefix(term, "NOT "); negated {
		return !d.has(word)
	}
	if term[0] == '(' {
		return slices.ContainsFunc(strings.Split(strings.Trim(term, "()"), " OR "), d.has)
	}
	return strings.Contains(d.text, strings.TrimSuffix(" "+strings.Trim(term, `"`)+" ", "* "))
}

// rank ranks as a node does, with weights of its own.
func (d *document) rank(q *mix.Query) int64 {
	if q.Order == mix.Oldest {
		return -d.Properties.Start.Unix()
	}
	text, _ := query.ParseText(q.Text())
	return query.Weights{IDF: []float32{3, 7, 5}, MeanWords: 25}.RankRecord(d.record, text.ScoredWords(), make([]uint32, 3))
}

func (d *document) groups(by mix.Grouping) []string {
	year, month, _ := d.Properties.Start.Date()
	switch {
	case by == "":
		return nil
	case by == mix.ByArchive:
		return []string{d.item.Archive}
	case by == mix.ByInstrument && d.Properties.Instruments == nil:
		return []string{NoGroup}
	case by == mix.ByInstrument:
		return d.Properties.Instruments
	case by == mix.ByYear:
		month = time.January
	}
	return []string{time.Date(year, month, 1, 0, 0, 0, 0, time.UTC).Format(time.RFC3339)}
}

func (d *document) matches(q *mix.Query, terms, instruments []string, area geom.Geometry) bool {
	p := &d.Properties
	switch {
	case slices.ContainsFunc(terms, func(term string) bool { return !d.has(term) }),
		p.End.Unix() < q.From || p.Start.Unix() > q.To,
		q.IDs != nil && !slices.Contains(q.IDs, d.ID),
		q.Keyword != 0 && !slices.Contains(p.Keywords, q.Keyword.String()),
		instruments != nil && !slices.ContainsFunc(instruments, func(tag string) bool { return slices.Contains(p.Instruments, tag) }):
		return false
	case q.Area == nil:
		return true
	case d.Geometry == nil || !d.Geometry.Envelope().Intersects(area.Envelope()) || !geom.Intersects(*d.Geometry, area):
		return false
	case q.Within:
		within, _ := geom.Covers(area, *d.Geometry)
		return within
	}
	return true
}

// answer returns the right answer when the given archives are missing, and all of its matches.
func (w *twin) answer(q *mix.Query, missing ...string) (Search, []Item) {
	var request struct {
		Q, Filter   string
		Instruments []string
	}
	_ = json.Unmarshal(q.AppendJSON(nil, ""), &request)
	var terms []string
	for term := range strings.SplitSeq(request.Q, " AND ") {
		if term != "" {
			terms = append(terms, term)
		}
	}
	var area geom.Geometry
	if q.Area != nil {
		area, _ = geom.UnmarshalGeoJSON(q.AppendArea(nil))
	}
	filter, _ := cql2.Text(cmp.Or(request.Filter, "true"))
	var found []*document
	for _, d := range w.documents {
		if !slices.Contains(missing, d.item.Archive) && d.matches(q, terms, request.Instruments, area) && filter.Match(d.record) {
			found = append(found, d)
		}
	}
	if q.Order != mix.Newest {
		slices.SortFunc(found, func(a, b *document) int {
			return cmp.Or(cmp.Compare(b.rank(q), a.rank(q)), strings.Compare(a.item.Archive+a.ID, b.item.Archive+b.ID))
		})
	}
	var all []Item
	groups := map[string]int64{}
	for _, d := range found {
		all = append(all, d.item)
		for _, key := range d.groups(q.GroupBy) {
			groups[key]++
		}
	}
	n := len(w.names)
	coverage := Coverage{Status: Complete, Ratio: float64(n-len(missing)) / float64(n), Members: n, Eligible: n, Asked: n, Answered: n - len(missing)}
	for _, archive := range missing {
		coverage.Status, coverage.Missing = Partial, append(coverage.Missing, Missing{archive, "timeout"})
	}
	page := slices.Clone(all[:min(len(all), q.PageSize())])
	if q.GroupBy != "" {
		page = nil
	}
	return Search{Query: q, Began: began, Ended: ended, Answer: Answer{page, len(all) == len(page), int64(len(all)), asOf, coverage, groups, nil}}, all
}

func everything() *mix.Query { return &mix.Query{From: mix.Dawn, To: mix.Dusk, Count: true} }

func wantVerdict(t *testing.T, name string, got Verdict, want string) {
	t.Helper()
	if (got.Wrong == nil) != (want == "") || !strings.Contains(fmt.Sprint(got.Wrong), want) {
		t.Errorf("%s: got %v, want %q", name, got.Wrong, want)
	}
}

func TestOracleAgreesWithTwinOnEveryKind(t *testing.T) {
	w := theTwin()
	var searches []Search
	var holders []int
	for seed, name := range mix.Names() {
		m, _ := mix.New(w.corpus, name, uint64(seed))
		for n := range uint64(25) {
			q := m.Query(n)
			q.Count = true
			s, all := w.answer(q)
			archives := map[string]bool{}
			for _, item := range all {
				archives[item.Archive] = true
			}
			if n%5 == 0 {
				s, _ = w.answer(q, w.names[n/5])
			}
			// One too many must be caught, or the oracle has been unsure of a record.
			tooMany := s
			tooMany.Count++
			searches, holders = append(searches, s, tooMany), append(holders, len(archives))
		}
	}
	verdicts := judgeBothWays(t, New(w.corpus, w.names, 0, nil), searches)
	for i, want := range holders {
		name := string(searches[2*i].Query.AppendJSON(nil, ""))
		wantVerdict(t, name, verdicts[2*i], "")
		wantVerdict(t, name, verdicts[2*i+1], "the count is")
		if verdicts[2*i].Holders != want {
			t.Errorf("%s: %d holders, want %d", name, verdicts[2*i].Holders, want)
		}
	}
}

func TestOrdersGroupsAndLaterPagesAreChecked(t *testing.T) {
	w := theTwin()
	check := func(s Search, want string) {
		t.Helper()
		wantVerdict(t, string(s.Query.AppendJSON(nil, "")), judgeBothWays(t, New(w.corpus, w.names, 0, nil), []Search{s})[0], want)
	}
	for _, order := range []mix.Order{mix.Oldest, mix.Relevance} {
		q := everything()
		q.AnyOf, q.Order = []corpus.Word{20}, order
		s, all := w.answer(q)
		check(s, "")
		slices.Reverse(s.Items)
		check(s, "stands after")
		s.Items = all[mix.Limit:][:mix.Limit]
		check(s, "lacks")
	}

	q := everything()
	q.GroupBy = mix.ByArchive
	s, _ := w.answer(q)
	s.Groups[NoGroup] = s.Groups["a0001"]
	delete(s.Groups, "a0001")
	check(s, "the group")

	s, all := w.answer(everything())
	last := w.documents[mix.Limit-1]
	s.Query = s.Query.NextPage("token", mix.Place{Time: last.Properties.Start.Unix(), Archive: last.item.Archive, ID: last.ID})
	for shift, want := range map[int]string{-1: "an earlier page", 0: "", 1: "lacks"} {
		s.Items = all[mix.Limit+shift:][:mix.Limit]
		check(s, want)
	}
}

func TestAPageIsHeldToTheWeightsThatItGives(t *testing.T) {
	w, q := theTwin(), everything()
	q.AnyOf, q.Order = []corpus.Word{20, 21}, mix.Relevance
	s, all := w.answer(q)
	judge := func(first, second float64, page []Item) Verdict {
		s.Items, s.Weights = page, &Weights{map[string]float64{q.AnyOf[0].String(): first, q.AnyOf[1].String(): second}, 25}
		return judgeBothWays(t, New(w.corpus, w.names, 0, nil), []Search{s})[0]
	}
	wantVerdict(t, "its own weights", judge(3, 7, all[:mix.Limit]), "")
	wantVerdict(t, "other weights", judge(7, 3, all[:mix.Limit]), "by the weights")
	wantVerdict(t, "no weight", judge(3, 0, all[:mix.Limit]), "no index has")
	wantVerdict(t, "the next record", judge(3, 7, slices.Delete(slices.Clone(all[:mix.Limit+1]), mix.Limit-1, mix.Limit)), "lacks")
}

func TestGeometryAgreesWithLibrary(t *testing.T) {
	w, dice, seen := theTwin(), corpus.NewDice(1), map[[2]truth]int{}
	var r corpus.Record
	for index := range uint64(40_000) {
		w.corpus.Fill(&r, corpus.Version{Key: corpus.Key{Index: index % uint64(w.corpus.Members[0].Size)}, Stamp: int64(index)})
		if len(r.Footprint.Points) < 2 {
			continue
		}
		// A notched square of about the footprint's size, or much smaller, near its middle.
		box := corpus.Bounds(r.Footprint.Points)
		size := box.Min.Degrees(box.Max)*dice.Float()*dice.Float()*2 + 1e-5
		at := corpus.Point{X: (box.Min.X + box.Max.X) / 2, Y: (box.Min.Y + box.Max.Y) / 2}.Moved(size*dice.Float(), size*dice.Float())
		q := everything()
		q.Area = corpus.Ring{at.Moved(-size, -size), at.Moved(size, -size), at, at.Moved(size, size), at.Moved(-size, size), at.Moved(-size, -size)}
		area, _ := geom.UnmarshalGeoJSON(q.AppendArea(nil))
		var got [2]truth
		for i := range got {
			q.Within = i == 1
			if got[i] = matches(q, nil, &r); got[i] != unsure && (got[i] == yes) != w.read(r.Version).matches(q, nil, nil, area) {
				t.Fatalf("%s and %s: got %d", q.AppendJSON(nil, ""), w.corpus.AppendJSON(nil, &r), got[i])
			}
		}
		seen[got]++
	}
	if min(seen[[2]truth{no, no}], seen[[2]truth{yes, no}], seen[[2]truth{yes, yes}]) < 10*seen[[2]truth{unsure, unsure}]+50 {
		t.Errorf("outcomes: %v", seen)
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	w := theTwin()
	q := everything()
	q.Words = []corpus.Word{corpus.English("erosion")}
	_, all := w.answer(q)
	stranger := w.documents[slices.IndexFunc(w.documents, func(d *document) bool { return !strings.Contains(d.text, " erosion ") })].item
	withhold := func(s *Search) {
		s.Coverage.Answered, s.Coverage.Ratio, s.Coverage.Missing = 7, 7.0/8, []Missing{{s.Items[0].Archive, "busy"}}
	}
	for want, plant := range map[string]func(s *Search){
		"the page of 20 lacks": func(s *Search) { s.Items = all[1 : mix.Limit+1] },
		"the page of 19 lacks": func(s *Search) { s.Items = s.Items[:mix.Limit-1] },
		"has 21 records":       func(s *Search) { s.Items = all[:mix.Limit+1] },
		"stands after":         func(s *Search) { s.Items[3], s.Items[4] = s.Items[4], s.Items[3] },
		"twice":                func(s *Search) { s.Items[4] = s.Items[3] },
		"does not match":       func(s *Search) { s.Items[0] = stranger },
		"never written":        func(s *Search) { s.Items[0].ID += "!" },
		"not as it was": func(s *Search) {
			s.Items[0].Feature = bytes.Replace(s.Items[0].Feature, []byte(`"title":"`), []byte(`"title":"x`), 1)
		},
		"the count is":             func(s *Search) { s.Count-- },
		"no next page":             func(s *Search) { s.Last = true },
		"called complete":          withhold,
		"no archive that":          func(s *Search) { withhold(s); s.Coverage.Status = Partial },
		"an unknown reason":        func(s *Search) { withhold(s); s.Coverage.Missing[0].Reason = "tired" },
		"but missing are":          func(s *Search) { s.Coverage.Answered-- },
		"cannot be":                func(s *Search) { s.Coverage.Members++ },
		"the ratio is":             func(s *Search) { s.Coverage.Ratio = 0.9 },
		"the status is":            func(s *Search) { s.Coverage.Status = "fine" },
		"a refusal has":            func(s *Search) { s.Coverage.Status = Refused },
		"as_of is":                 func(s *Search) { s.AsOf = began - Lease - 1 },
		"archives, but 1 answered": func(s *Search) { s.Coverage.Eligible, s.Coverage.Asked, s.Coverage.Answered = 1, 1, 1 },
		"hold a match, but": func(s *Search) {
			n := archivesOf(s.Items)
			s.Coverage.Eligible, s.Coverage.Asked, s.Coverage.Answered = n, n, n
		},
		"but 7 are listed": func(s *Search) { s.Coverage.EligibleArchives = w.names[1:] },
	} {
		s, _ := w.answer(q)
		plant(&s)
		wantVerdict(t, want, judgeBothWays(t, New(w.corpus, w.names, 0, nil), []Search{s})[0], want)
	}
}

// The oracle cannot tell an outranked archive that was up from a silent one, but for whether it was asked.
func TestOutrankedArchivesMustHoldNothingForThePage(t *testing.T) {
	w := theTwin()
	q := &mix.Query{Limit: 3, From: mix.Dawn, To: mix.Dusk}
	honest, _ := w.answer(q)
	hiding, _ := w.answer(q, honest.Items[2].Archive)
	onlyTheLast, all := w.answer(q)
	onlyTheLast.Items[2] = all[3]
	counting := *q
	counting.Count = true
	for _, asked := range []int{7, 8} {
		for name, c := range map[string]struct {
			Search
			plant func(*Search)
			want  string
		}{
			"honest":              {honest, func(*Search) {}, ""},
			"an archive hidden":   {hiding, func(*Search) {}, "lacks"},
			"the floor hidden":    {onlyTheLast, func(*Search) {}, "lacks"},
			"in a count":          {honest, func(s *Search) { s.Query = &counting }, "cannot be outranked"},
			"on a short page":     {honest, func(s *Search) { s.Items = s.Items[:2] }, "without a full page"},
			"with no next link":   {honest, func(s *Search) { s.Last = true }, "without a full page"},
			"left out of a ratio": {honest, func(s *Search) { s.Coverage.Ratio = 7.0 / 8 }, "the ratio is"},
			"counted twice":       {honest, func(s *Search) { s.Coverage.Outranked++ }, "but missing are"},
			"in a refusal": {honest, func(s *Search) {
				c := &s.Coverage
				s.Items, c.Status, c.Answered, c.Ratio, c.Missing = nil, Refused, 6, 7.0/8, []Missing{{w.names[0], "unsupported"}}
			}, ""},
		} {
			s := c.Search
			s.Coverage = Coverage{Status: Complete, Ratio: 1, Members: 8, Eligible: 8, Asked: asked, Answered: 7, Outranked: 1}
			c.plant(&s)
			wantVerdict(t, name, judgeBothWays(t, New(w.corpus, w.names, 0, nil), []Search{s})[0], c.want)
		}
	}
}

func TestEveryHolderIsListedAsEligible(t *testing.T) {
	w := theTwin()
	for n := range uint64(3) {
		m, _ := mix.New(w.corpus, "phrase", n)
		s, all := w.answer(m.Query(0))
		s.Coverage.Eligible, s.Coverage.Asked, s.Coverage.Answered = 7, 7, 7
		s.Coverage.EligibleArchives = slices.DeleteFunc(slices.Clone(w.names), func(name string) bool { return name == all[0].Archive })
		wantVerdict(t, "a holder left out", judgeBothWays(t, New(w.corpus, w.names, 0, nil), []Search{s})[0], "is not listed")
	}
}

func TestWritesShowAsTheirTimingAllows(t *testing.T) {
	w := theTwin()
	const stamp = (corpus.Present + corpus.Day) * 1e6
	before, all := w.answer(everything())
	top := corpus.Key{Archive: slices.Index(w.names, all[0].Archive)}
	top.Index, _ = w.corpus.Members[top.Archive].Index(all[0].ID)
	fresh := corpus.Version{Key: corpus.Key{Index: stamp}, Stamp: stamp}

	deleted, inserted := before, before
	deleted.Items, deleted.Count = all[1:mix.Limit+1], before.Count-1
	inserted.Items, inserted.Count = append([]Item{w.read(fresh).item}, all[:mix.Limit-1]...), before.Count+1
	remove := func(key corpus.Key, sent, acked int64) Change {
		return Change{corpus.Version{Key: key, Stamp: stamp + 1}, true, sent, acked}
	}
	for _, story := range []struct {
		name                      string
		changes                   []Change
		before, inserted, deleted string
	}{
		{"nothing", nil, "", "not as it was", "lacks"},
		{"insert before as_of", []Change{{fresh, false, 10, 20}}, "lacks", "", "lacks"},
		{"insert after as_of", []Change{{fresh, false, 10, 1500}}, "", "", "lacks"},
		{"insert in flight", []Change{{fresh, false, 2500, 3500}}, "", "", "lacks"},
		{"insert never acknowledged", []Change{{fresh, false, 10, Never}}, "", "", "lacks"},
		{"insert afterwards", []Change{{fresh, false, 3500, 3600}}, "", "written after", "lacks"},
		{"insert, then delete", []Change{{fresh, false, 10, 20}, remove(fresh.Key, 30, 40)}, "", "deleted or replaced", "lacks"},
		{"insert racing a delete", []Change{{fresh, false, 10, 35}, remove(fresh.Key, 30, 40)}, "", "", "lacks"},
		{"delete, then insert", []Change{remove(fresh.Key, 10, 20), {fresh, false, 30, 40}}, "lacks", "", "lacks"},
		{"delete after as_of", []Change{remove(top, 1400, 1500)}, "deleted or replaced", "not as it was", ""},
		{"delete in flight", []Change{remove(top, 1400, 2500)}, "", "not as it was", ""},
		{"delete afterwards", []Change{remove(top, 3500, 3600)}, "", "not as it was", "lacks"},
	} {
		verdicts := judgeBothWays(t, New(w.corpus, w.names, 0, story.changes), []Search{before, inserted, deleted})
		for i, want := range []string{story.before, story.inserted, story.deleted} {
			wantVerdict(t, fmt.Sprint(story.name, ", answer ", i), verdicts[i], want)
		}
	}
	wantVerdict(t, "load after as_of", judgeBothWays(t, New(w.corpus, w.names, 1500, nil), []Search{deleted})[0], "")
	replaced := []Change{{corpus.Version{Key: top, Stamp: stamp}, false, 10, 20}}
	wantVerdict(t, "old content", judgeBothWays(t, New(w.corpus, w.names, 0, replaced), []Search{before})[0], "deleted or replaced")
}

// BenchmarkMixes also reports how many archives truly match at full size.
func BenchmarkMixes(b *testing.B) {
	for _, name := range []string{corpus.Field, corpus.Standard} {
		b.Run(name, func(b *testing.B) {
			c, _ := corpus.New(corpus.Spec{Name: name, Seed: 1, Archives: 1000, Records: 1e8})
			m, _ := mix.New(c, name, 1)
			searches := make([]Search, 2000)
			for i := range searches {
				searches[i].Query = m.Query(uint64(i))
			}
			var names []string
			for number := range c.Archives {
				names = append(names, fmt.Sprint(number))
			}
			var verdicts []Verdict
			for b.Loop() {
				verdicts = New(c, names, -1, nil).Judge(searches)
			}
			sent, holders, matched := map[string]float64{}, map[string]float64{}, map[string]float64{}
			for i, verdict := range verdicts {
				for _, kind := range []string{searches[i].Query.Kind, "all"} {
					sent[kind]++
					holders[kind] += float64(verdict.Holders)
					matched[kind] += float64(min(1, verdict.Holders))
				}
			}
			for kind, n := range sent {
				b.ReportMetric(holders[kind]/n, kind+"-holders")
				b.ReportMetric(matched[kind]/n, kind+"-with-match")
			}
		})
	}
}
