package witness

import (
	"testing"
	"time"

	"tidewater/internal/summary/view"
)

// A node that is alone may be a founder's snapshot, which is about to learn of admissions that are long past.
func TestAnAdmissionShowsNobodyEmptyUntilOthersHaveConfirmedTheRoster(t *testing.T) {
	for size, want := range map[int]bool{1: false, 2: true} {
		net := newNet(t, size)
		net.run(15 * time.Second)
		n := net.nodes[0]
		n.cfg.View.Read(func(v *view.State) {
			if !n.Status().Writes || v.AdmitsOnce != want {
				t.Errorf("among %d members an admission counts: %v, with %+v", size, v.AdmitsOnce, n.Status())
			}
		})
	}
}
