package idtable

import (
	"fmt"
	"testing"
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
