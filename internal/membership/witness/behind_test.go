package witness

import (
	"testing"

	"tidewater/internal/storage/vfs"
)

// So a node that gives up its mirror's writes, and runs on, can be backed up again.
func TestANoteOfBeingBehindEndsWithTheNextCheck(t *testing.T) {
	home := vfs.NewMem()
	if err := NoteBehind(home, 7); err != nil {
		t.Fatal(err)
	}
	for passed, want := range []uint64{7, 0} {
		if got, err := readBehind(home, markValues{reservation: reservation{passed: uint64(passed)}}); got != want || err != nil {
			t.Errorf("after incarnation %d the note asks for write %d, not %d: %v", passed, got, want, err)
		}
	}
}
