package witness

import (
	"testing"

	"tidewater/internal/base/vfs"
)

func TestTheStateLoadsAfterAnyNumberOfStarts(t *testing.T) {
	disk, saved := vfs.NewMem(), state{Lineage: make(lineage, 1<<17+1)}
	if err := saved.save(disk); err != nil {
		t.Fatal(err)
	}
	if loaded, err := loadState(disk); err != nil || len(loaded.Lineage) != len(saved.Lineage) {
		t.Fatalf("got %d eras, %v", len(loaded.Lineage), err)
	}
}
