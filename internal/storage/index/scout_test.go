package index

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// scoutedParts returns segments in which one doc in 400 has a rare word, and every doc has a common one many times.
func scoutedParts(t *testing.T, m *maker, a *archive) (parts []Part) {
	for range 3 {
		records := m.records(4000)
		for _, r := range records {
			if r.Text = strings.Repeat("the ", 20+m.IntN(20)) + "end"; m.IntN(400) == 0 {
				r.Text = fmt.Sprint([]string{"rare ", "rare odd "}[m.IntN(2)], r.Text)
			}
		}
		parts = append(parts, Part{Source: openOnDisk(t, a.write(records, nil))})
	}
	return parts
}

func TestScoutedSearchesAgreeWithAScan(t *testing.T) {
	m, a := newMaker(40), new(archive)
	useCache(t, 24)
	parts := scoutedParts(t, m, a)
	for n := range 200 {
		q := &query.Query{Op: query.Phrase, Words: []string{"rare", "the"}}
		if n%2 == 0 {
			q = query.All(&query.Query{Op: query.Word, Words: q.Words[:1]}, &query.Query{Op: query.Word, Words: q.Words[1:]})
		}
		if m.IntN(2) == 0 {
			q = query.All(q, query.Overlapping(m.span()))
		}
		p := query.Page{Order: leaderOrders[m.IntN(2)], Limit: 1 << m.IntN(6), Count: m.IntN(3) == 0}
		if rank := p.Order.Rank(record.Time(m.Int64N(30) << 42)); m.IntN(3) == 0 {
			p.Floor = &rank
		} else if m.IntN(3) == 0 {
			p.After = &query.Position{Rank: rank}
		}
		a.check(t, q, p, must(Search(parts, ownArchive, q, p, nil)))
	}
}

func TestARarePhraseTakesFewerRoundsThanItHasCandidates(t *testing.T) {
	m, a := newMaker(41), new(archive)
	c := useCache(t, 4000)
	parts, candidates := scoutedParts(t, m, a), int64(0)
	for _, part := range parts { // which makes the cache cold
		candidates += must(part.DocFreq("rare"))
	}
	q, p, before := &query.Query{Op: query.Phrase, Words: []string{"the", "rare"}}, query.Page{Limit: 10}, c.Stats().Waits
	a.check(t, q, p, must(Search(parts, ownArchive, q, p, nil)))
	if rounds := c.Stats().Waits - before; rounds > uint64(candidates)/2 {
		t.Errorf("%d rounds for %d candidates", rounds, candidates)
	}
}

// Words are drawn so that phrases of any length have many near misses, and some share a position or lie beyond the 64th.
func TestScoutedPhrasesOfAnyLengthAgreeWithAScan(t *testing.T) {
	setFor(t, &termBatchBytes, 200)
	setFor(t, &leastLastingDocs, 0)
	m, a := newMaker(42), new(archive)
	useCache(t, 24)
	var parts []Part
	var texts [][]string
	for _, docs := range []int{9000, 5000, 300} {
		var records []*record.Record
		for range docs {
			words := make([]string, 1+m.IntN([]int{12, 12, 12, 90}[m.IntN(4)]))
			for i := range words {
				words[i] = string([]byte{'a' + byte(m.IntN(1<<m.IntN(5))), 'a' + byte(m.IntN(1+m.IntN(2)*25)), 'x'})
			}
			if m.IntN(70) == 0 { // these go together
				words = append(words[:len(words)/2], "port", "of", []string{"call", "entry"}[m.IntN(2)])
			}
			title := strings.Replace(strings.Join(words, " "), " ", "'", max(m.IntN(16)-12, 0))
			records, texts = append(records, must(record.Parse(fmt.Appendf(nil,
				`{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"19%d-01-%02dT00:00:00Z","title":%q}}`,
				len(texts), 68+m.IntN(8), 1+m.IntN(28), title)))), append(texts, words)
		}
		parts = append(parts, Part{Source: openOnDisk(t, a.write(records, nil))})
	}
	for range 200 {
		words := texts[m.IntN(len(texts))]
		if words = words[m.IntN(len(words)):]; m.IntN(4) == 0 {
			words = []string{"port", "of", "call"}
		}
		words = words[:min(len(words), 2+m.IntN(1+m.IntN(10)))]
		q := &query.Query{Op: query.Phrase, Words: words}
		if len(words) == 1 || m.IntN(4) == 0 {
			q = query.All()
			for _, word := range words {
				q = query.All(q, &query.Query{Op: query.Word, Words: []string{word}})
			}
		}
		if m.IntN(3) == 0 {
			q = query.All(q, query.Overlapping(m.span()))
		}
		p := query.Page{Order: leaderOrders[m.IntN(2)], Limit: 1 << m.IntN(5), Count: m.IntN(3) == 0}
		if m.IntN(3) == 0 {
			p.Floor = new(p.Order.Rank(m.time()))
		}
		a.check(t, q, p, must(Search(parts, ownArchive, q, p, nil)))
	}
}
