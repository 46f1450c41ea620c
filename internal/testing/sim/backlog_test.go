package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/replication/register"
)

// Four archives whose mirrors are away write until they are refused. Each member is a witness of the other three.
func TestTheBacklogsOfAWitnessShareOneBudget(t *testing.T) {
	t.Parallel()
	const target = 48 << 20
	s := tell(t, "found size=4 mirrors=4")
	for _, n := range s.Nodes {
		n.Memory = target
	}
	for _, line := range []string{"restart n0..n3", "advance by=20s", "kill m0 m1 m2 m3", "advance by=20s"} {
		s.do(s.parse(line))
	}
	text, held := strings.Repeat("erosion ", 30_000), 0
	write := func(n *Node) error {
		if err := n.process.Register.Admit(len(text) + 4<<10); err != nil {
			return err
		}
		s.serial++
		w := n.Write(Put(fmt.Sprint(s.serial), text, nil, s.serial))
		s.Await(time.Minute, func() bool { return w.Done })
		return w.Err
	}
	for range 16 {
		for _, n := range s.Nodes {
			if err := write(n); err != nil && !errors.Is(err, register.ErrFull) {
				t.Fatal(err)
			}
		}
	}
	for _, n := range s.Nodes[1:] {
		held += n.process.Register.Status().Backlog
	}
	if held > target/6 || held < target/12 {
		t.Errorf("a witness with a target of %d bytes holds %d", target, held)
	}
	s.do(s.parse("start m0 m1 m2 m3"))
	s.Advance(30 * time.Second)
	if err := errors.Join(write(s.Nodes[0]), s.Err()); err != nil {
		t.Errorf("with the mirrors back: %v", err)
	}
}

func TestAnArchiveWhoseBacklogIsOverItsShareDeletesAndDropsItsMirror(t *testing.T) {
	t.Parallel()
	s := tell(t, "found size=4 mirrors=1; kill m0; advance by=20s")
	n, text := s.Nodes[0], "erosion"+strings.Repeat(" ", 900_000)
	for n.process.Register.Status().Backlog < register.Overrun+2<<20 {
		s.serial++
		w := n.Write(Put("big", text, nil, s.serial))
		if s.Await(time.Minute, func() bool { return w.Done }); w.Err != nil || s.serial > 100 {
			t.Fatal("no backlog: ", w.Err)
		}
	}
	for i := 1; i < 4; i++ {
		s.Nodes[i].Memory = 6 << 20
		s.do(s.parse(fmt.Sprint("restart n", i)))
		s.Advance(20 * time.Second)
	}
	if write, del := n.process.Register.Admit(1), n.process.Register.Admit(0); !errors.Is(write, register.ErrFull) || del != nil {
		t.Errorf("a write: %v; a delete: %v", write, del)
	}
	for line := range strings.SplitSeq("unmirror n0; restart n0; advance by=60s; write n0 id=a text=survey", ";") {
		s.do(s.parse(line))
	}
	if !strings.Contains(s.out.String(), "write n0: acknowledged") || s.Err() != nil {
		t.Errorf("%s%v", &s.out, s.Err())
	}
}
