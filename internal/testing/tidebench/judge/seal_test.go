package judge

import (
	"testing"

	"tidewater/internal/testing/tidebench/history"
)

func TestARefusalBindsTheMirrorToASeal(t *testing.T) {
	h := &history.History{}
	h.Archives = []string{"a"}
	h.Faults = []*history.Fault{{At: at(10), Kind: history.Seal, Archives: h.Archives}}
	h.Writes = []*history.Write{{Call: call(0, 5, 403)}, {Call: call(0, 20, 403)}}
	if sealed := readFaults(h).mirrorSealed[0]; sealed.cover(new(call(0, 15, 200))) || !sealed.cover(new(call(0, 21, 200))) {
		t.Errorf("the mirror is bound during %v", sealed)
	}
}
