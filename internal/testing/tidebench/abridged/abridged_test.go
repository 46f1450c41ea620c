package abridged

import (
	"errors"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/tidebench/mixquery"
	"tidewater/internal/testing/tidebench/oracle"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestASmallStoreGivesThePagesOfTheWholeArchive(t *testing.T) {
	dir, spec := t.TempDir(), Spec{Corpus: corpus.Spec{Name: corpus.Field, Seed: 3, Archives: 4, Records: 20_000}, Searches: 100}
	if _, err := Open(dir); !errors.Is(err, ErrNone) {
		t.Fatal(err)
	}
	must(0, Make(spec, dir, func() {}))
	c := must(Open(dir))
	defer c.Close()
	if Make(spec, dir, func() {}) == nil || c.Held() > 2000 {
		t.Errorf("a second corpus was made over the first, or the stores hold %d records", c.Held())
	}
	matches, hits := FindMatches(c.Corpus, c.Mix, c.Searches, oracle.New(c.Corpus, c.Names(), 0, nil)), 0
	for number := range c.Archives {
		a := &c.Archives[number]
		st := must(store.Open(store.Config{FS: vfs.Sub(a.Data, datadir.StoreDir), Archive: a.Name}))
		snap := st.Snapshot()
		if got := a.Whole(snap).Records(); got != c.Members[number].Size {
			t.Errorf("%s stands for %d of its %d records", a.Name, got, c.Members[number].Size)
		}
		for _, m := range matches {
			var got store.Result
			must(0, snap.Search(&got, must(mixquery.Translate(m.Query)), query.Page{Limit: m.PageSize()}, store.Fetch{}, nil))
			want := m.Hits(number)
			if hits += len(want); len(got.Hits) != min(len(want), m.PageSize()) || got.More != (len(want) > m.PageSize()) {
				t.Fatalf("%s has %d hits for %s, and should have %d", a.Name, len(got.Hits), m.AppendJSON(nil, ""), len(want))
			}
			for i, h := range got.Hits {
				if h.ID != want[i].ID {
					t.Fatalf("%s has %s in place of %s for %s", a.Name, h.ID, want[i].ID, m.AppendJSON(nil, ""))
				}
			}
		}
		snap.Release()
		must(0, st.Close())
	}
	if hits == 0 {
		t.Error("no search matched")
	}
}
