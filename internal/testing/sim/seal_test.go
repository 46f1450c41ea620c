package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/replication/witness"
)

// The node is lost just as it first tells a client that the archive is sealed.
func TestAMirrorKeepsASealThatItsNodeHasAnnounced(t *testing.T) {
	t.Parallel()
	for i := range 8 {
		s := tell(t, fmt.Sprintf("found size=7 mirrors=1; advance by=%dms; set n0 pledge=sealed; kill n0; start n0", i*137))
		n := s.Nodes[0]
		for serial := 0; ; serial++ {
			write := n.Write(Put("a", "erosion", nil, serial))
			if s.Await(time.Minute, func() bool { return write.Done }); errors.Is(write.Err, witness.ErrSealed) {
				break
			} else if write.Err == nil || serial == 5000 {
				t.Fatalf("restart %d: write %d got %v", i, serial, write.Err)
			}
			s.Advance(time.Millisecond)
		}
		n.Kill()
		s.Advance(5 * time.Second)
		write := n.Mirror.Write(Put("b", "erosion", nil, 0))
		if s.Await(time.Minute, func() bool { return write.Done }); !errors.Is(write.Err, witness.ErrSealed) || s.Err() != nil {
			t.Errorf("restart %d: the mirror says %v (%v)", i, write.Err, s.Err())
		}
	}
}
