package idtable

import (
	"errors"
	"fmt"
	"testing"

	"tidewater/internal/base/vfs"
)

func TestSeenOnDisk(t *testing.T) {
	var s Table
	const keys = heapTable / slotSize
	for i := range uint64(2 * keys) {
		want := uint64(0)
		if i >= keys {
			want = i - keys + 1
		}
		if before, err := s.Add(fmt.Sprint(i%keys), i+1, 0); before != want || err != nil {
			t.Fatalf("key %d: got %d (%v), want %d", i, before, err, want)
		}
	}
	if len(s.slots) <= heapTable || s.Close() != nil {
		t.Error("the table was not mapped")
	}
}

func TestDamageToALargeTableIsReported(t *testing.T) {
	const keys = heapTable / slotSize
	var table Table
	for i := range keys {
		if _, err := table.Add(fmt.Sprint(i), 1, 0); err != nil {
			t.Fatal(err)
		}
	}
	clear(table.slots[4096:8192])
	lacking := 0
	for i := range keys {
		if !table.Has(fmt.Sprint(i)) {
			lacking++
		}
	}
	if _, err := table.Add("more", 1, 0); lacking == 0 || !errors.Is(err, vfs.ErrScratch) || table.Err() == nil || table.Close() == nil {
		t.Errorf("%d keys are lacking, and the next gives %v", lacking, err)
	}
}
