package witness

import "testing"

func TestOnlyAnAddendumIsTakenForOne(t *testing.T) {
	for kind := tell; kind <= testimony; kind++ {
		if m := (message{kind: kind, nonce: uint64(addendum), round: 1}); IsAddendum(m.encode()) != (kind == addendum) {
			t.Errorf("wrong about kind %d", kind)
		}
	}
}
