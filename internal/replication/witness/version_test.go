package witness

import (
	"testing"
	"time"

	"tidewater/internal/replication/register"
)

func TestALoneNodeThatRestartedQuicklyConfirmsNoVersionAheadOfItsClock(t *testing.T) {
	net := newNet(t, 1)
	net.now.Wall = (register.FirstTick + 1000*register.TickSeconds) * 1e6
	n := net.nodes[0]
	home, data := n.home.Clone(), n.data.Clone()
	for range 8 {
		n.open()
	}
	for waited := time.Duration(0); !n.VersionConfirmed(net.now); waited += time.Second {
		if net.run(time.Second); waited > time.Minute {
			t.Fatal("it confirms none")
		}
	}
	shown := n.Status().Incarnation
	n.home, n.data = home, data
	if n.open(); n.Status().Incarnation <= shown {
		t.Errorf("incarnation %d was shown, and is followed by %d", shown, n.Status().Incarnation)
	}
}
