package exporter

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/search/coverage"
)

// laggards puts before a scanner some archives, each of which needs a time that may depend on the page's size.
type laggards struct {
	*scanner
	needs map[string]func(limit int) time.Duration
}

func (l laggards) Search(ctx context.Context, s client.Search) (*client.Page, error) {
	page, err := l.scanner.Search(ctx, s)
	deadline, took := time.Duration(s.DeadlineMS)*time.Millisecond, time.Duration(0)
	for archive, needs := range l.needs {
		if s.Collections != nil && !slices.Contains(s.Collections, archive) {
			continue
		}
		if took = max(took, min(needs(s.Limit), deadline)); needs(s.Limit) > deadline {
			page.Coverage.Missing = append(page.Coverage.Missing, coverage.Missing{Archive: archive, Reason: coverage.TimedOut})
			if page.Coverage.Status = coverage.Partial; s.MinCoverage == 1 {
				page.Coverage.Status = coverage.Refused
			}
		}
	}
	time.Sleep(took)
	return page, err
}

func TestAnExportWaitsLongOnlyOnceForASilentArchive(t *testing.T) {
	paused := func(int) time.Duration { return time.Hour }
	slow := func(int) time.Duration { return 2 * time.Second }
	large := func(limit int) time.Duration { return time.Duration(limit) * 20 * time.Millisecond }
	type needs = map[string]func(int) time.Duration
	for name, c := range map[string]struct {
		needs       needs
		minCoverage float64
		missing     string
		most        time.Duration
	}{
		"paused":          {needs{"p": paused}, 0, "; missing: p (timeout)", 13 * time.Second},
		"refused":         {needs{"p": paused}, 1, "; missing: p (timeout)", 11 * time.Second},
		"slow":            {needs{"s": slow}, 1, "", 9 * time.Second},
		"paused and slow": {needs{"p": paused, "s": slow}, 0, "; missing: p (timeout)", 20 * time.Second},
		"large records":   {needs{"l": large}, 1, "", 100 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, node := time.Now(), laggards{newScanner(t, 2500), c.needs}
			result, err := Fetch(t.Context(), Job{Node: node, Search: client.Search{Q: "dune", DeadlineMS: 10_000, MinCoverage: c.minCoverage}})
			if took := time.Since(began); took > c.most {
				t.Errorf("%s: it took %v", name, took)
			}
			if name == "refused" {
				if err == nil || !strings.HasSuffix(err.Error(), c.missing) {
					t.Errorf("%s: %v", name, err)
				}
				return
			}
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			defer result.Close()
			if result.Records != 2500 || ListMissing(result.Missing) != c.missing || result.Partial != (c.missing != "") {
				t.Errorf("%s: %+v", name, result)
			}
		})
	}
}
