package core

import (
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

func TestOnlyACoveredHidingWaitsForTheOtherMachinesUpgrade(t *testing.T) {
	s, err := store.Open(store.Config{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for own, covered := range map[string]bool{`"own"`: true, `"members"`: true, `"public"`: false, "null": false} {
		r, err := record.Parse([]byte(`{"type":"Feature","id":"a","geometry":null,"properties":{"datetime":"2024-01-01T00:00:00Z",` +
			`"tidewater:visibility":"own","tidewater:source_visibility":"own","tidewater:own_visibility":` + own + `}}`))
		if err != nil {
			t.Fatal(err)
		}
		w := &Write{at: new(replica), records: []*record.Record{r}}
		w.at.Store = s
		for _, keeps := range []bool{false, true} {
			if s.PeerKeepsMarks(keeps); w.markWouldDrop() != (covered && !keeps) {
				t.Errorf("an own value of %s, beside a machine that keeps it (%v), is refused: %v", own, keeps, w.markWouldDrop())
			}
		}
	}
}
