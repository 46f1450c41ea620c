package index

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/model/query"
)

func TestRanksByManyWordsAgreeWithScan(t *testing.T) {
	m, a := newMaker(9), new(archive)
	word := func() string { return fmt.Sprint("w", m.IntN(1+m.IntN(200))) }
	for range 2 {
		records := m.records(1200)
		for _, r := range records {
			r.Text = word()
			for range m.IntN(30) {
				r.Text += " " + word()
			}
		}
		a.write(records, nil)
	}
	a.deleteSome(m)
	for range 40 {
		words := make([]string, manyWords+m.IntN(80))
		for i := range words {
			words[i] = word()
		}
		q := must(query.ParseText(strings.Join(words, ",")))
		p := query.Page{Order: query.Relevance, Limit: 1 + m.IntN(100), Count: m.IntN(2) == 0, Weights: query.Weights{MeanWords: 15}}
		for range q.ScoredWords() {
			p.Weights.IDF = append(p.Weights.IDF, m.Float32())
		}
		a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
	}
}
