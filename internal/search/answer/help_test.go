package answer

import (
	"sync"
	"testing"
	"testing/synctest"

	"tidewater/internal/transport/admission"
)

func TestIdleWorkersHelpButLeaveACoreFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := New(Config{Admission: admission.New(admission.Nobody, nil), Cores: 4, Wake: func() {}})
		parts, proceed := make(chan struct{}, 10), make(chan struct{})
		for range cap(parts) {
			parts <- struct{}{}
		}
		close(parts)
		a.share(func() bool {
			_, ok := <-parts
			<-proceed
			return ok
		})
		var workers sync.WaitGroup
		for range 6 {
			workers.Go(func() {
				for a.lendAHand() {
				}
			})
		}
		if synctest.Wait(); len(parts) != 7 {
			t.Errorf("%d parts were taken at once, want 3", 10-len(parts))
		}
		close(proceed)
		if workers.Wait(); len(parts) != 0 || len(a.help.wanted) != 0 {
			t.Errorf("%d parts and %d searches are left", len(parts), len(a.help.wanted))
		}
	})
}
