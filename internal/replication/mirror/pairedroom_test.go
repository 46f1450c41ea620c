package mirror

import (
	"errors"
	"testing"
)

func TestAPairedNodeTakesNoMoreRecordsThanItsMirrorHasRoomFor(t *testing.T) {
	const room, size = 1 << 20, 10 << 10
	var l Leader
	if l.AdmitPaired(size, 0) != nil {
		t.Error("a mirror that is away refuses records")
	}
	l.room.Store(room)
	l.carry(nil)
	taken := 0
	for ; taken <= room && l.AdmitPaired(size, 0) == nil; taken += size {
		l.Proposed(size)
	}
	if taken == 0 || taken > room || !errors.Is(l.AdmitPaired(size, 0), ErrFull) || l.AdmitPaired(0, 0) != nil {
		t.Errorf("it took %d bytes, and then a delete got %v", taken, l.AdmitPaired(0, 0))
	}
}
