package sim

import (
	"testing"
	"time"

	"tidewater/internal/testing/links"
)

// The archive has no match, and takes five writes a second. No search could wait for it, so each must rule it out.
func TestABusyArchiveOnAGeostationaryLineSpoilsFewSearches(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		for mirrored, least := range map[bool]float64{false: .95, true: .85} {
			w := onLines(t, seed, 8, mirrored, func(m []links.Machine) {
				m[0].Up, m[0].Down, m[0].Access, m[0].Buffer = .25*mbit, 2*mbit, 600*time.Millisecond, 600*time.Millisecond
			})
			write := func() *Write { return w.Nodes[0].Write(w.wordy(5)) }
			if mirrored {
				w.Nodes[0].Mirror.Crash()
				w.Advance(15 * time.Second)
			}
			for range 150 {
				write()
				w.Advance(200 * time.Millisecond)
			}
			if got := serve(t, w, "dredging", time.Minute, write); got.searches < least || got.writes < .97 {
				t.Errorf("with a mirror that is down: %v, %+v", mirrored, got)
			}
		}
	})
}
