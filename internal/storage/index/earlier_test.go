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
		if got := a.parts[0].Source.(*Segment).Outdated(Version); got != outdated {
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
