package command

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

func TestTheExportOfAFolderChecksItsCount(t *testing.T) {
	st, err := store.Open(store.Config{FS: vfs.NewMem(), Archive: "a"})
	check(t, err)
	defer st.Close()
	for id := range 5 {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`, id))
		check(t, err)
		_, err = st.Apply([]store.Op{{Record: r}})
		check(t, err)
	}
	whole := &storePages{snap: st.Snapshot(), archive: "a"}
	defer whole.snap.Release()
	_, err = whole.Search(t.Context(), client.Search{Limit: 2})
	check(t, err)
	skipping := &storePages{snap: whole.snap, archive: "a", last: whole.last}
	if _, err := skipping.Search(t.Context(), client.Search{Limit: 9}); !strings.Contains(fmt.Sprint(err), "has 5 records, but 3 were read") {
		t.Errorf("pages that skip two records end with: %v", err)
	}
	if page, err := whole.Search(t.Context(), client.Search{Limit: 9}); err != nil || len(page.Features) != 3 || page.Next != "" {
		t.Errorf("the last page is %+v: %v", page, err)
	}
}
