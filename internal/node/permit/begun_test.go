package permit

import (
	"testing"
	"time"

	"tidewater/internal/node/port/delivery"
	"tidewater/internal/transport/ask"
)

// Under TLS a reply uses its permit once before it is encrypted, and sends nothing.
func TestAfterALongSearchOnlyTheLaterBytesOfHitsWaitForARenewal(t *testing.T) {
	for _, count := range []*made{nil, new(made)} {
		asked := time.Now().Add(-ask.Linger + time.Second)
		l := &Lease{far: new(delivery.Writer), asked: asked, expires: time.Now().Add(time.Hour), deadline: time.Hour, made: count}
		for i, bytes := range []int{0, 100, 100} {
			sent := l.Use(func(due time.Time) int {
				if late := due.Sub(l.asked.Add(heldOverRestart)); late > time.Second {
					t.Errorf("bytes may arrive %v after an owner that restarts has stopped holding them", late)
				}
				return bytes
			})
			if renewed := !l.asked.Equal(asked); !sent || renewed != (i == 2 && count == nil) {
				t.Errorf("use %d, of a count %t: sent %t, renewed %t", i, count != nil, sent, renewed)
			}
		}
	}
}
