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
