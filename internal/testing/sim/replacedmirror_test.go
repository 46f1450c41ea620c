package sim

import (
	"testing"
	"time"
)

// The last witness is removed before the register of the former mirror has closed, so nobody is left to store its end.
func TestVouchCountsOnceTheMirrorIsReplaced(t *testing.T) {
	s := tell(t, "found size=2 mirrors=1; write n0 id=a text=erosion; advance by=15s; kill m0 n1; remove n1 / n0; advance by=5s; kill n0")
	n := s.Nodes[0]
	next := n.NewMirror()
	next.Start()
	n.Start()
	s.Advance(time.Second)
	s.AdmitMirror(next, n)
	closed := func() bool { return n.process.Register.Status().Closed }
	if s.Await(time.Minute, closed) || n.Ready() {
		t.Fatal("it went on without the operator's word, although the former mirror may have taken writes")
	}
	if n.Vouch(); !s.Await(time.Minute, closed) || !s.AwaitReady(time.Minute) {
		t.Fatalf("it is stuck after vouch: %+v, %v", n.process.Register.Status().Stance, s.Err())
	}
	write := n.Write(Put("b", "erosion", nil, 2))
	if !s.Await(time.Minute, func() bool { return write.Done }) || write.Err != nil || s.Err() != nil {
		t.Fatalf("it takes no write: %v, %v", write.Err, s.Err())
	}
}
