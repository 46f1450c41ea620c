package witness

import "testing"

// The process that has the links may be an older copy, and only a check can tell.
func TestAMovedFolderDefersOnlyOnceItsCheckHasGoneAgainstIt(t *testing.T) {
	n := newNet(t, 4).nodes[0]
	n.open()
	n.evidence.copied = true
	if s, _ := n.judge(); s.Defers || n.sole {
		t.Errorf("before its check: %+v", s)
	}
	n.phase = lost
	if s, _ := n.judge(); !s.Defers {
		t.Errorf("once it lacks a write: %+v", s)
	}
}
