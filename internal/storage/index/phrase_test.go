package index

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// checkWarmAndCold returns a check of a's one segment, which is searched both in memory and through a cache that holds
// next to nothing. Phrases are tested in another order there.
func checkWarmAndCold(t *testing.T, a *archive, file []byte) func(*query.Query, query.Page) {
	c := useCache(t, 4)
	cold := openOnDisk(t, file)
	t.Cleanup(func() {
		if !c.Cold() {
			t.Error("the cache is not cold")
		}
	})
	return func(q *query.Query, p query.Page) {
		a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
		a.check(t, q, p, must(Search([]Part{{Source: cold, Deleted: a.parts[0].Deleted}}, ownArchive, q, p, nil)))
	}
}

// With so few words, whole leaves have them all, at positions on both sides of 64.
func TestPhrasesAndRanksOfCommonWordsAgreeWithScan(t *testing.T) {
	m, a := newMaker(7), new(archive)
	word := func() string { return string(rune('a' + m.IntN(8))) }
	records := m.records(1500)
	for _, r := range records {
		r.Text = ""
		for range []int{3, 40, 62, 200}[m.IntN(4)] + m.IntN(4) {
			r.Text += string(" \n"[m.IntN(30)/29]) + []string{word(), "filler"}[m.IntN(2)]
		}
		r.Text = strings.TrimSpace(r.Text)
	}
	check := checkWarmAndCold(t, a, a.write(records, nil))
	a.deleteSome(m)
	for range 60 {
		words := []string{word(), word(), word()}[:1+m.IntN(3)]
		q := &query.Query{Op: query.Phrase, Words: words}
		if len(words) == 1 {
			q.Op = query.Word
		}
		p := query.Page{Order: query.Order(m.IntN(3)), Limit: 5, Count: m.IntN(2) == 0, Weights: query.Weights{IDF: []float32{1, 2, 3}, MeanWords: 70}}
		check(q, p)
		q, p.Weights.IDF = m.sequence(unrepeated(word)), []float32{1, 2, 3, 4, 5, 6, 7, 8, 9}
		check(q, p)
	}
}

func TestPhrasesAcrossApostrophesAgreeWithScan(t *testing.T) {
	m, a := newMaker(8), new(archive)
	word := func() string { return []string{"a", "b", "c", "ab", "ba", "aa"}[m.IntN(6)] }
	var records []*record.Record
	for i := range 1000 {
		text := word()
		for range []int{2, 6, 90}[m.IntN(3)] {
			text += string("   '"[m.IntN(4)]) + word()
		}
		records = append(records, must(record.Parse(fmt.Appendf(nil,
			`{"type":"Feature","id":"%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":%q}}`, i, text))))
	}
	check := checkWarmAndCold(t, a, a.write(records, nil))
	for range 100 {
		q := &query.Query{Op: query.Phrase, Words: []string{word(), word(), word(), word(), word()}[:2+m.IntN(4)]}
		p := query.Page{Limit: 5, Count: true}
		check(q, p)
		q = m.sequence(word)
		check(q, p)
	}
}

func (m *maker) sequence(word func() string) *query.Query {
	q := &query.Query{Op: query.Sequence}
	for range 2 + m.IntN(2) {
		choice := &query.Query{Op: query.Or}
		for _, w := range []string{word(), "absent", word()}[:1+m.IntN(3)] {
			choice.Kids = append(choice.Kids, &query.Query{Op: query.Word, Words: []string{w}})
		}
		q.Kids = append(q.Kids, choice)
	}
	return q
}

// unrepeated gives no word twice. Choices that overlap are decided by the record, which most tests cannot parse.
func unrepeated(word func() string) func() string {
	seen := map[string]bool{}
	return func() string {
		w := word()
		for seen[w] {
			w += "?"
		}
		seen[w] = true
		return w
	}
}
