package witness

import "testing"

// Backups of earlier releases can list an era that began after their last write.
func TestAnEraEndsAtTheLowestLaterStart(t *testing.T) {
	l := lineage{{Incarnation: 2}, {Incarnation: 3, Start: 12}, {Incarnation: 4, Start: 10, Loss: true}}
	if !l.holds(2, 10, 20) || l.holds(2, 11, 20) || l.holds(3, 12, 20) || !l.holds(4, 11, 20) {
		t.Error("a write that was given up counts as held, or the reverse")
	}
}
