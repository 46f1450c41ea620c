package exporter

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/model/schema"
	"tidewater/internal/search/coverage"
)

// restorable is a node whose archives have one write that their backups lack. It shows in every record of a page.
type restorable struct {
	scanner *scanner
	spool   string

	mu      sync.Mutex
	written bool
	pages   int
	// onPage is called before each page with its number in this run, and untold is why the changes cannot be read.
	onPage func(number int) error
	untold error
}

func newRestorable(t *testing.T) *restorable {
	return &restorable{scanner: newScanner(t, 600), spool: filepath.Join(t.TempDir(), "spool")}
}

func (r *restorable) Search(ctx context.Context, s client.Search) (*client.Page, error) {
	time.Sleep(pageTime)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pages++; r.onPage != nil {
		if err := r.onPage(r.pages); err != nil {
			return nil, err
		}
	}
	s.Limit = min(s.Limit, 5)
	page, err := r.scanner.Search(ctx, s)
	for i := 0; r.written && i < len(page.Features); i++ {
		page.Features[i] = []byte(strings.Replace(string(page.Features[i]), "dune", "lost", 1))
	}
	return page, err
}

func (r *restorable) changes(_ context.Context, _ client.Search, cursor string) (*client.Changes, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	page := &client.Changes{Page: &client.Page{Next: "backup", Coverage: coverage.Report{Status: coverage.Complete}}}
	switch {
	case r.untold != nil:
		return nil, r.untold
	case r.written:
		page.Next = "written"
	case cursor == "written":
		return nil, &schema.Forgotten{Archives: []string{"a1"}, Cursor: "backup"}
	}
	return page, nil
}

// run exports, from what is in the spool.
func (r *restorable) run(t *testing.T, onPage func(number int) error) (string, error) {
	file, err := os.OpenFile(r.spool, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	r.pages, r.onPage, r.untold = 0, onPage, nil
	return lines(t, Job{Node: r, Changes: r.changes, Search: client.Search{Q: "dune"}, Filled: []string{"a0", "a1", "a2"}, Spool: file, Patience: time.Minute})
}

var errStopped = &client.Error{Status: 403}

func stopAt(last int) func(int) error {
	return func(number int) error {
		if number >= last {
			return errStopped
		}
		return nil
	}
}

func wantStartOver(t *testing.T, r *restorable, err error) {
	t.Helper()
	if left, _ := os.ReadFile(r.spool); err == nil || !strings.Contains(err.Error(), "start it over") || len(left) > 0 {
		t.Errorf("the export ended with %v, and left %d bytes", err, len(left))
	}
}

func TestAnExportStartsOverIfAWriteThatItsPagesSawIsLost(t *testing.T) {
	for _, runsBetween := range []int{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			r := newRestorable(t)
			_, _ = r.run(t, stopAt(20))
			r.written = true
			_, _ = r.run(t, stopAt(20))
			r.written = false
			for range runsBetween {
				_, _ = r.run(t, stopAt(20))
			}
			_, err := r.run(t, nil)
			wantStartOver(t, r, err)
		})
	}
	synctest.Test(t, func(t *testing.T) {
		r := newRestorable(t)
		_, err := r.run(t, func(number int) error {
			r.written = 20 < number && number < 60
			return nil
		})
		wantStartOver(t, r, err)
	})
}

func TestAResumedExportFetchesAgainOnlyThePagesThatNoCursorFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRestorable(t)
		_, _ = r.run(t, func(number int) error {
			if number == 80 {
				r.written, r.untold = true, errStopped
			}
			return stopAt(100)(number)
		})
		r.written = false
		if got, err := r.run(t, nil); got != export(t, r.scanner, client.Search{Q: "dune"}) || r.pages > 70 {
			t.Errorf("after %d more pages and %v, %d records are of the lost write", r.pages, err, strings.Count(got, "lost"))
		}
	})
}

func TestAResumeWhoseCursorIsRefusedLeavesTheSpoolAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRestorable(t)
		_, _ = r.run(t, stopAt(20))
		before, _ := os.ReadFile(r.spool)
		file, _ := os.OpenFile(r.spool, os.O_RDWR, 0)
		r.onPage, r.untold = nil, &client.Error{Status: 400}
		_, err := lines(t, Job{Node: r, Changes: r.changes, Search: client.Search{Q: "dune"}, Spool: file})
		if after, _ := os.ReadFile(r.spool); !errors.Is(err, ErrOtherSearch) || string(after) != string(before) {
			t.Errorf("the spool went from %d bytes to %d: %v", len(before), len(after), err)
		}
	})
}

func TestKnownWriteThatIsSeenAndLostBetweenTwoReadingsOfTheChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRestorable(t)
		got, err := r.run(t, func(number int) error {
			if r.written, r.untold = number == 20, nil; r.written {
				r.untold = errStopped
			}
			return nil
		})
		if !strings.Contains(got, "lost") {
			t.Errorf("the export ended with %v: if that is a fix, make this an ordinary test", err)
		}
	})
}
