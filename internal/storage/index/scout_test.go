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
