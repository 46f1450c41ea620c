package exporter

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/model/about"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
)

// distant gives a scanner's records in pages of five, each after pageTime, and lets a test spoil any of them.
type distant struct {
	*scanner
	pages atomic.Int32
	spoil func(number int32, page *client.Page) error
}

const pageTime = 100 * time.Millisecond

func (d *distant) Search(ctx context.Context, s client.Search) (*client.Page, error) {
	s.Limit = min(s.Limit, 5)
	time.Sleep(pageTime)
	page, err := d.scanner.Search(ctx, s)
	if number := d.pages.Add(1); d.spoil != nil {
		err = d.spoil(number, page)
	}
	return page, err
}

func lines(t *testing.T, job Job) (string, error) {
	job.Search.MinCoverage = 1
	job.Count = func(context.Context, client.Search) map[string]int64 { return map[string]int64{"a1": 1e6, "a2": 1} }
	result, err := Fetch(t.Context(), job)
	if err != nil {
		return "", err
	}
	defer result.Close()
	got := result.Receipt(map[string]about.About{"a1": {License: "MIT"}}).Archives
	if want := []Contribution{{"a0", 200, about.About{}}, {"a1", 200, about.About{License: "MIT"}}, {"a2", 200, about.About{}}}; result.Partial || !reflect.DeepEqual(got, want) {
		t.Errorf("the receipt has %v, and partial is %t", got, result.Partial)
	}
	var out strings.Builder
	err = result.WriteNDJSON(&out)
	return out.String(), err
}

func TestStretchesAreFetchedAtOnceAndJoinInOrder(t *testing.T) {
	for _, order := range []string{"", "oldest", "relevance"} {
		synctest.Test(t, func(t *testing.T) {
			n, s, began := newScanner(t, 600), client.Search{Q: "dune OR marsh", SortBy: order}, time.Now()
			if got, err := lines(t, Job{Node: &distant{scanner: n}, Search: s}); got != export(t, n, s) {
				t.Errorf("%q: the export differs from one page of all: %v", order, err)
			}
			if took := time.Since(began); took > 120*pageTime*3/5 {
				t.Errorf("%q: 120 pages took %v", order, took)
			}
		})
	}
}

func TestRecordsAtTheRankOfACutAreInOneStretch(t *testing.T) {
	n := newScanner(t, 600)
	ranks := ranking{}
	page := func(s stretch) *client.Page {
		page, err := n.Search(t.Context(), client.Search{Q: "dune", Limit: 600, Cursor: s.Cursor})
		if err != nil {
			t.Fatal(err)
		}
		return page
	}
	all := page(everything).Features
	middle, err := ranks.positionOf(string(all[300]))
	if err != nil {
		t.Fatal(err)
	}
	after := func(rank int64) string { return query.Cursor{After: query.Position{Rank: rank}}.String() }
	// The page before was a second long, so the cut falls on the middle record's rank.
	const second, pages = 1_000_000, shortestStretch
	whole := everything
	whole.Cursor = after(middle.Rank + pages*second)
	parts := whole.cut(after(middle.Rank+(pages+1)*second), pages)
	if len(parts) != 2 || parts[0].Floor != middle.Rank {
		t.Fatalf("it was cut into %+v", parts)
	}
	var joined []json.RawMessage
	for _, part := range parts {
		features, _, err := part.within(page(part))
		if err != nil {
			t.Fatal(err)
		}
		joined = append(joined, features...)
	}
	if want := page(whole).Features; !reflect.DeepEqual(joined, want) {
		t.Errorf("the two stretches have %d records, and the whole has %d", len(joined), len(want))
	}
}

func TestAnExportWaitsOutARestart(t *testing.T) {
	lacking := func(status coverage.Status) func(*client.Page) error {
		return func(page *client.Page) error {
			page.Features, page.Coverage = nil, coverage.Report{Status: status, Missing: []coverage.Missing{{Archive: "a1", Reason: coverage.Unreachable}}}
			return nil
		}
	}
	for name, trouble := range map[string]func(*client.Page) error{
		"of the node":                   func(*client.Page) error { return errors.New("connection refused") },
		"behind a proxy":                func(*client.Page) error { return &client.Error{Status: 502} },
		"of an archive":                 lacking(coverage.Refused),
		"of one that it can do without": lacking(coverage.Partial),
	} {
		synctest.Test(t, func(t *testing.T) {
			n, s, began := newScanner(t, 600), client.Search{Q: "dune"}, time.Now()
			node := &distant{scanner: n, spoil: func(number int32, page *client.Page) error {
				if number > 30 && time.Since(began) < 20*time.Second {
					return trouble(page)
				}
				return nil
			}}
			if got, err := lines(t, Job{Node: node, Search: s, Patience: time.Minute}); got != export(t, n, s) {
				t.Errorf("%s: the export differs: %v", name, err)
			}
		})
	}
}

func TestAnExportResumesFromWhateverIsLeftOfItsSpool(t *testing.T) {
	for seed, order := range []string{"", "oldest", "relevance"} {
		synctest.Test(t, func(t *testing.T) {
			n, s := newScanner(t, 600), client.Search{Q: "dune OR marsh", SortBy: order}
			path, random := filepath.Join(t.TempDir(), "spool"), rand.New(rand.NewPCG(uint64(seed), 1))
			attempt := func(s client.Search) (string, error) {
				file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
				if err != nil {
					t.Fatal(err)
				}
				return lines(t, Job{Search: s, Spool: file, Node: &distant{scanner: n, spoil: func(number int32, _ *client.Page) error {
					if number > 25 {
						return errors.New("the line is down")
					}
					return nil
				}}})
			}
			got, err := attempt(s)
			for runs := 1; err != nil && runs < 12; runs++ {
				saved, _ := os.ReadFile(path)
				saved = saved[:len(saved)-random.IntN(500)]
				saved[len(saved)-1-random.IntN(1500)] ^= 1
				if err := os.WriteFile(path, saved, 0o600); err != nil {
					t.Fatal(err)
				}
				got, err = attempt(s)
			}
			if got != export(t, n, s) {
				t.Errorf("%q: the export differs: %v", order, err)
			}
			if _, err := attempt(client.Search{Q: "sand"}); !errors.Is(err, ErrOtherSearch) {
				t.Errorf("another search gave %v", err)
			}
		})
	}
}
