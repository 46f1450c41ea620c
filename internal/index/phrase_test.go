package index

import (
	"strings"
	"testing"

	"tidewater/internal/query"
)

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
	a.write(records, nil)
	a.deleteSome(m)
	for range 60 {
		words := []string{word(), word(), word()}[:1+m.IntN(3)]
		q := &query.Query{Op: query.Phrase, Words: words}
		if len(words) == 1 {
			q.Op = query.Word
		}
		p := query.Page{Order: query.Order(m.IntN(3)), Limit: 5, Count: m.IntN(2) == 0, Weights: query.Weights{IDF: []float32{1, 2, 3}, MeanWords: 70}}
		a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
	}
}
