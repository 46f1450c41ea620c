package oracle

import (
	"fmt"
	"slices"

	"tidewater/internal/testing/tidebench/mix"
)

// Weights are those that a reply says its page is ranked by.
type Weights struct {
	Words      map[string]float64
	MeanLength float64 `json:"mean_length"`
}

// score is BM25 as docs/querying.md gives it. The conversions keep a compiler from fusing a product with a sum.
func (w *Weights) score(q *mix.Query, of wording) (sum int64) {
	const k1, b, scale = 1.2, 0.75, 1 << 20
	damping := float64(k1 * (1 - b + float64(b*(float64(of.Length)/w.MeanLength))))
	for i, word := range slices.Concat(q.Words, q.AnyOf) {
		times := float64(of.Times[i])
		sum += int64(w.Words[word.String()] * times * ((k1 + 1) * scale) / (times + damping))
	}
	return sum
}

// check holds a page to exactly the order that the weights give, unless w is nil. Sure are matches that may belong on it.
func (w *Weights) check(q *mix.Query, page, sure []position) error {
	if w == nil || q.Order != mix.Relevance || len(page) == 0 {
		return nil
	}
	for _, word := range slices.Concat(q.Words, q.AnyOf) {
		if w.Words[word.String()] <= 0 || w.MeanLength < 1 {
			return fmt.Errorf("no index has the weights %v, for %s", *w, word)
		}
	}
	compare := func(a, b position) int {
		a.Rank, b.Rank = w.score(q, a.Wording), w.score(q, b.Wording)
		return a.compare(b)
	}
	for i := 1; i < len(page); i++ {
		if compare(page[i], page[i-1]) < 0 {
			return fmt.Errorf("%v stands after %v, by the weights %v", page[i], page[i-1], *w)
		}
	}
	for _, p := range sure {
		if compare(p, page[len(page)-1]) < 0 && !slices.Contains(page, p) {
			return fmt.Errorf("the page lacks %v, by the weights %v", p, *w)
		}
	}
	return nil
}
