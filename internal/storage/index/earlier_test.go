package index

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/cases"

	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	terms "tidewater/internal/summary/entry"
)

// The segment has terms in which Cherokee's cases are apart, and columns in which large numbers are rounded.
func TestEarlierTermsAndColumnsGiveRightAnswersBeforeAndAfterTheirRebuild(t *testing.T) {
	var records []*record.Record
	for i := range 300 {
		word := []string{"ᏣᎳᎩ", "ꮳꮃꭹ", "Ꮳꮃꭹ", `\u13e3\u13b3\u13a9`, "вода"}[i%5]
		records = append(records, must(record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,
			"properties":{"datetime":"2020-01-01T00:00:00Z","title":"dune %s","keywords":["%[2]s"],"cell":%d}}`, i, word, uint64(9926595690882924545)+uint64(i%3)))))
	}
	var misread []*record.Record
	for i, r := range records {
		other := *r
		if i%5 == 1 || i%5 == 3 {
			other.Text, other.Tags = cases.Fold().String(r.Text), []string{cases.Fold().String(r.Tags[0])}
		}
		misread = append(misread, &other)
	}
	columns := &derived[slices.IndexFunc(derived, func(d Section) bool { return d.Name == columnsName })]
	current := *columns
	setFor(t, columns, Section{Name: columnsName, Version: roundedColumns, Start: func(docs int) SectionWriter { return rounding{current.Start(docs)} }})
	var file bytes.Buffer
	a, byDoc := new(archive), make([]*record.Record, len(records))
	for i, doc := range must(Write(&file, misread, nil)) {
		byDoc[doc] = records[i]
	}
	*columns = current
	a.add(must(openBytes(withFooter(file.Bytes(), func(l *layout) { l.sections[2].version = words.Alike }))), byDoc)

	text, filter := func(s string) *query.Query { return must(query.ParseText(s)) }, func(s string) *query.Query { return must(cql2.Text(s)) }
	for _, outdated := range []bool{true, false} {
		if got := a.parts[0].Source.(*Segment).Outdated(); got != outdated {
			t.Fatalf("Outdated() = %v", got)
		}
		for q, want := range map[*query.Query]int64{
			text("ᏣᎳᎩ"): 240, text(`"dune ꮳꮃꭹ"`): 240, text("Ꮳꮃ*"): 240, text("-ᏣᎳᎩ"): 60, text("вода"): 60, query.AnyTag(record.KeywordTerm("ᏣᎳᎩ")): 240,
			filter("cell = 9926595690882924545"): 100, filter("cell > 9926595690882924545"): 200, filter("cell <> 9926595690882924547"): 200, filter("cell > 5"): 300,
		} {
			if got := must(Search(a.parts, ownArchive, q, query.Page{Limit: 1, Count: true}, nil)).Count; got != want {
				t.Errorf("outdated %v: %v finds %d, want %d", outdated, q, got, want)
			}
		}
		a.merge(nil)
	}
}

// rounding writes columns in which the three cells of that test are one number.
type rounding struct{ SectionWriter }

func (w rounding) Add(doc uint32, r *record.Record) {
	before, _, _ := strings.Cut(string(r.JSON), `"cell"`)
	w.SectionWriter.Add(doc, must(record.Parse([]byte(before+`"cell":9926595690882924544.0}}`))))
}

// asOfLastRelease returns an archive whose terms lack the radicals, and whose columns lack the numbers of long strings.
func asOfLastRelease(t *testing.T, records []*record.Record) *archive {
	t.Helper()
	var misread []*record.Record
	for _, r := range records {
		other := *r
		other.Text, other.Radicals = must(record.Parse(bytes.ReplaceAll(r.JSON, []byte("\u2f54"), []byte(" ")))).Text, 0
		misread = append(misread, &other)
	}
	columns := &derived[slices.IndexFunc(derived, func(d Section) bool { return d.Name == columnsName })]
	current := *columns
	defer func() { *columns = current }()
	*columns = Section{Name: columnsName, Version: shortColumns, Start: func(docs int) SectionWriter { return shortening{current.Start(docs)} }}
	var file bytes.Buffer
	a, byDoc := new(archive), make([]*record.Record, len(records))
	for i, doc := range must(Write(&file, misread, nil)) {
		byDoc[doc] = records[i]
	}
	a.add(must(openBytes(withFooter(file.Bytes(), func(l *layout) { l.sections[2].version = words.BeforeRadicals }))), byDoc)
	return a
}

// shortening spoils a long number past the part of its text that a column keeps.
type shortening struct{ SectionWriter }

func (w shortening) Add(doc uint32, r *record.Record) {
	w.SectionWriter.Add(doc, must(record.Parse(bytes.ReplaceAll(r.JSON, []byte(`777"`), []byte(`77x"`)))))
}

func TestRadicalsAndLongStringsAreFoundInSegmentsOfTheLastRelease(t *testing.T) {
	var records []*record.Record
	for i := range 200 {
		records = append(records, must(record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":"%s","depth":"%s"}}`,
			i, []string{"海岸", "海\u2f54"}[i%2], []string{"2.5", "12." + strings.Repeat("7", 300)}[i%2]))))
	}
	a, water := asOfLastRelease(t, records), must(query.ParseText("海水"))
	if _, may := must(ParseSketch(must(a.parts[0].Source.(*Segment).Sketch(nil)))).MayMatch(water.Split()); !may {
		t.Error("the sketch rules the segment out")
	}
	for _, outdated := range []bool{true, false} {
		if got := a.parts[0].Source.(*Segment).Outdated(); got != outdated {
			t.Fatalf("Outdated() = %v", got)
		}
		if got := a.parts[0].Source.(*Segment).CensusOutdated(); got != outdated {
			t.Errorf("CensusOutdated() = %v", got)
		}
		for _, q := range []*query.Query{water, query.Negated(water), must(cql2.Text("depth > 10")), must(cql2.Text("NOT depth > 10"))} {
			if got := must(Search(a.parts, ownArchive, q, query.Page{Limit: 1, Count: true}, nil)).Count; got != 100 {
				t.Errorf("outdated %v: %v finds %d", outdated, q, got)
			}
		}
		deepest := query.Page{Limit: 1, Order: query.Greatest, By: &query.Basis{Property: "depth"}}
		if got := must(Search(a.parts, ownArchive, query.All(), deepest, nil)).Hits[0].ID; got != "r1" {
			t.Errorf("outdated %v: the deepest is %s", outdated, got)
		}
		a.merge(nil)
	}
}

func TestRadicalsChangeNoRankAndNoPhraseSkipsOne(t *testing.T) {
	var records []*record.Record
	for i := range 3000 {
		title := []string{"salinity 海岸", "salinity 海\u2f54岸"}[i%2]
		if i%600 == 599 { // the shortest, though its word comes late
			title = strings.Repeat("\u2f54", 30) + " salinity"
		}
		records = append(records, must(record.Parse(fmt.Appendf(nil,
			`{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"%d-01-01T00:00:00Z","title":"%s"}}`, i, 1000+i, title))))
	}
	q, page := must(query.ParseText("salinity")), query.Page{Limit: 5, Order: query.Relevance, Weights: query.Weights{IDF: []float32{1}, MeanWords: 3}}
	want := page.Weights.Rank([]uint32{1}, 1) // as in 0.4.0
	if got := page.Rank(records[599], q.ScoredWords()); got != want {
		t.Errorf("a planner expects rank %d, not %d", got, want)
	}
	a := asOfLastRelease(t, records)
	for _, outdated := range []bool{true, false} {
		for _, hit := range must(Search(a.parts, ownArchive, q, page, nil)).Hits[:page.Limit] {
			if hit.Rank != want {
				t.Errorf("outdated %v: %s has rank %d, not %d", outdated, hit.ID, hit.Rank, want)
			}
		}
		if got := must(Search(a.parts, ownArchive, must(query.ParseText("海岸")), query.Page{Limit: 1, Count: true}, nil)).Count; got != 1500 {
			t.Errorf("outdated %v: the phrase is in %d", outdated, got)
		}
		a.merge(nil)
	}
}

func TestSecondReadingsAreFoundAndSummarisedInSegmentsThatLackThem(t *testing.T) {
	titles := [][2]string{{"C&ocirc;te", "c ocirc te"}, {"20\u339e", "20"}, {"\u06a9\u06cc\u0634", "\u06a9\u06cc\u0634"}, {"plain", "plain"}} // and their former words
	var records, misread []*record.Record
	for i := range 200 {
		r := must(record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":"%s"}}`, i, titles[i%4][0])))
		other := *r
		other.Text = titles[i%4][1]
		records, misread = append(records, r), append(misread, &other)
	}
	var file bytes.Buffer
	a, byDoc := new(archive), make([]*record.Record, len(records))
	for i, doc := range must(Write(&file, misread, nil)) {
		byDoc[doc] = records[i]
	}
	a.add(must(openBytes(withFooter(file.Bytes(), func(l *layout) { l.sections[2].version = words.BeforeReadings }))), byDoc)
	for _, outdated := range []bool{true, false} {
		seg, source, keys := a.parts[0].Source.(*Segment), a.parts[0].Summary(), map[terms.Key]bool{}
		if got := seg.Outdated(); got != outdated {
			t.Fatalf("Outdated() = %v", got)
		}
		if err := source.Runs(0, func(run terms.Run) error {
			for slice := range terms.Slices {
				for c := must(run.Slice(slice)); c.Next(); {
					keys[c.Key] = true
				}
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		for word, want := range map[string]int64{"cote": 50, "20km": 50, "20": 50, "\u0643\u064a\u0634": 50, "plain": 50, "ocirc": 0} {
			q := must(query.ParseText(word))
			if got := must(Search(a.parts, ownArchive, q, query.Page{Limit: 1, Count: true}, nil)).Count; got != want {
				t.Errorf("outdated %v: %s finds %d", outdated, word, got)
			}
			if _, may := must(ParseSketch(must(seg.Sketch(nil)))).MayMatch(q.Split()); want > 0 && (!may || !keys[terms.WordKey(word)]) {
				t.Errorf("outdated %v: the sketch or the entries rule out %s", outdated, word)
			}
		}
		a.merge(nil)
	}
}
