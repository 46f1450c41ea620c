package shelver

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

func TestWritesAtOnceShareTheirCallsAndEachSeesItsOwnTable(t *testing.T) {
	const shelves, deletes, writes = 16, 5, 60
	withOneCopy(t, shelves, 6000, func(r *rig) {
		ids, tables := []string{"r3000x"}, []*layout.Table{r.head.Shelved()}
		for i := range deletes {
			ids = append(ids, fmt.Sprint("r", 3000+i))
			r.apply(store.Op{Kind: store.Delete, ID: ids[1+i]})
			tables = append(tables, r.head.Shelved())
		}
		for i := range r.shelves {
			r.change(i, func(m *machine) { m.lag = 10 * time.Millisecond })
		}
		client := r.head.Shelves()
		findAll := func(check func(deleted int, found []string, err error)) (calls uint64) {
			before := client.Stats.Calls.Load()
			var finding sync.WaitGroup
			for i := range writes {
				deleted := (deletes + writes - i) % len(tables) // so a later write may have an earlier table
				finding.Go(func() {
					var found []string
					table := tables[deleted]
					err := client.Find(table, ids, table.Since(layout.None.Placement), shelf.Patience{Within: time.Second}, func(i int, _ layout.Doc) {
						found = append(found, ids[i])
					})
					slices.Sort(found)
					check(deleted, found, err)
				})
				time.Sleep(100 * time.Microsecond)
			}
			finding.Wait()
			return client.Stats.Calls.Load() - before
		}
		calls := findAll(func(deleted int, found []string, err error) {
			if err != nil || !slices.Equal(found, ids[1+deleted:]) {
				t.Errorf("after %d deletes: %v, %v", deleted, found, err)
			}
		})
		if calls > 4*shelves {
			t.Errorf("%d writes made %d calls", writes, calls)
		}

		for i := range r.shelves {
			r.change(i, func(m *machine) { m.paused, m.lag = true, 0 })
		}
		began := time.Now()
		findAll(func(_ int, found []string, err error) {
			if took := time.Since(began); !errors.Is(err, shelf.ErrUnavailable) || found != nil || took > 1100*time.Millisecond {
				t.Errorf("with no shelf, after %v: %v, %v", took, found, err)
			}
		})
	})
}
