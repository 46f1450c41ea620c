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

// The node stops before it has closed the former mirror's register, whose log the new mirror has copied.
func TestANewMirrorDoesNotLeadTheRegisterOfTheFormerOne(t *testing.T) {
	s := tell(t, "found size=5 mirrors=1; write n0 id=a text=erosion; advance by=15s; kill n0 m0")
	n := s.Nodes[0]
	next := n.NewMirror()
	next.Start()
	s.AdmitMirror(next, s.Nodes[1])
	s.Advance(200 * time.Millisecond)
	n.Start()
	s.Advance(1500 * time.Millisecond)
	n.Kill()
	for range 10 {
		next.Write(Put("b", "erosion", nil, 2))
		s.Advance(time.Second)
	}
	if status := next.process.mirror.Register().Status(); !status.Open || status.State.Leads() {
		t.Errorf("the mirror is not following an open register: %+v", status.Stance)
	}
	if n.Start(); !s.AwaitReady(time.Minute) || s.Err() != nil {
		t.Fatalf("the node does not come back: %s, %v", s.unready(), s.Err())
	}
}
