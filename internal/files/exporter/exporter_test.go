package exporter

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// scanner is a node that searches by a scan, and needs a deadline of at least needsMS.
type scanner struct {
	records []*record.Record
	needsMS int64
	mu      sync.Mutex
	asked   []client.Search
}

func newScanner(t *testing.T, count int) *scanner {
	n, random := new(scanner), rand.New(rand.NewPCG(1, 1))
	for i := range count {
		title := strings.Repeat("dune ", 1+random.IntN(3)) + strings.Repeat("marsh ", random.IntN(3)) + strings.Repeat("sand ", random.IntN(9))
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r\"%d","geometry":null,"properties":{"datetime":"%d-01-01T00:00:00Z","title":%q}}`, i, 1900+random.IntN(100), title))
		if err != nil {
			t.Fatal(err)
		}
		n.records = append(n.records, r)
	}
	return n
}

func (n *scanner) Search(_ context.Context, s client.Search) (*client.Page, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.asked = append(n.asked, s); s.DeadlineMS < n.needsMS {
		return &client.Page{Coverage: coverage.Report{Status: coverage.Refused}}, nil
	}
	q, err := query.ParseText(s.Q)
	page := query.Page{Weights: query.Weights{IDF: []float32{0.5, 3}, MeanWords: 6}}
	page.Order = map[string]query.Order{"relevance": query.Relevance, "oldest": query.Oldest}[s.SortBy]
	cursor, resumed := query.ParseCursor(s.Cursor)
	var hits []planner.Hit
	for i, r := range n.records {
		at := query.Position{Rank: page.Rank(r, q.ScoredWords()), Archive: fmt.Sprint("a", i%3), ID: r.ID}
		wanted := (s.Collections == nil || slices.Contains(s.Collections, at.Archive)) && !slices.Contains(s.Exclude, at.Archive)
		if wanted && (!resumed || at.Compare(cursor.After) > 0) {
			hits = append(hits, planner.Hit{Position: at, Body: r.JSON})
		}
	}
	slices.SortFunc(hits, func(a, b planner.Hit) int { return a.Compare(b.Position) })
	found := &client.Page{Coverage: coverage.Report{Status: coverage.Complete}}
	for _, hit := range hits[:min(len(hits), s.Limit)] {
		found.Features = append(found.Features, record.AppendItem(nil, hit.Body, hit.Archive, hit.ID, "http://node"))
	}
	if len(hits) > s.Limit {
		found.Next = query.Cursor{Order: page.Order, Weights: page.Weights, After: hits[s.Limit-1].Position}.String()
	}
	return found, err
}

func export(t *testing.T, n *scanner, s client.Search) string {
	result, err := Fetch(t.Context(), Job{Node: n, Search: s})
	if err != nil {
		t.Fatal(err)
	}
	defer result.Close()
	var out strings.Builder
	if err := result.WriteNDJSON(&out); err != nil || result.Records != len(n.records) {
		t.Fatalf("%d records, %v", result.Records, err)
	}
	return out.String()
}

func TestAnExportByRelevanceHasTheNodesOrderAndCostsItOneSuchPage(t *testing.T) {
	for _, count := range []int{10, 3500} {
		n, s := newScanner(t, count), client.Search{Q: "dune OR marsh", SortBy: "relevance"}
		got := export(t, n, s)
		if ranked := slices.DeleteFunc(n.asked, func(s client.Search) bool { return s.SortBy != "relevance" }); len(ranked) != 1 {
			t.Errorf("%d pages were asked for by relevance", len(ranked))
		}
		s.Limit = count
		whole, _ := n.Search(t.Context(), s)
		want := ""
		for _, feature := range whole.Features {
			want += string(feature) + "\n"
		}
		if got != want {
			t.Errorf("the order of %d records is not the node's", count)
		}
	}
}

func TestAnExportUsesItsLongDeadlineOnlyWhenItMust(t *testing.T) {
	n, s := newScanner(t, 2500), client.Search{Q: "dune OR marsh", DeadlineMS: 1_000_000}
	quick := export(t, n, s)
	if slices.ContainsFunc(n.asked, func(asked client.Search) bool { return asked.DeadlineMS == s.DeadlineMS }) {
		t.Error("a quick node was given the long deadline")
	}
	if n.needsMS = s.DeadlineMS; export(t, n, s) != quick {
		t.Error("a slow node gave another export")
	}
}
