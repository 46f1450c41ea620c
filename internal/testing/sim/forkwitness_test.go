package sim

import (
	"strings"
	"testing"

	"tidewater/internal/membership/roster"
)

func (s *story) play(commands string) {
	for line := range strings.SplitSeq(commands, ";") {
		s.do(s.parse(line))
	}
}

// swappedWitness has n3 store a write of n0's, which n1 misses. With n0 down, a merge then gives n3's ID to n2. There is a copy of n0 from before the write.
func swappedWitness(t *testing.T) *story {
	s := tell(t, "found size=2")
	s.Fork(func() {
		s.alliance.Admit("late:1")
		s.addNode()
		s.alliance.Step(roster.Step{Action: roster.Move, Archive: s.Nodes[2].Archive, Addr: "late:2"}) // the longer side comes first
	}, func() { s.Admit(s.Nodes[0]).Start() })
	s.play("advance by=1m; kill n1; copy n0; write n0 id=a text=erosion; kill n0; start n1 n2; submit n1; advance by=1m")
	if id, _ := s.Nodes[2].idIn(s.Nodes[1].process.chain.Current()); id != 2 || !strings.Contains(s.out.String(), "acknowledged") {
		t.Fatalf("the stranger has ID %d, after %s%v", id, &s.out, s.Err())
	}
	return s
}

func TestAStrangerWithAWitnesssIDDoesNotPassAnOldDisk(t *testing.T) {
	for name, c := range map[string]struct{ disk, first, then, want string }{
		"the witness returns":         {"rollback n0 machine", "across it, such as a0003", "start n3", "older copy"},
		"the witness is removed":      {"rollback n0 machine", "across it, such as a0003", "remove n3 / n1", "witnesses were removed"},
		"a current disk then goes on": {"advance by=1s", "across it, such as a0003", "start n3; advance by=1m; kill n3; restart n0", "answers=true"},
	} {
		t.Run(name, func(t *testing.T) {
			s := swappedWitness(t)
			for _, step := range [][2]string{{"kill n3; " + c.disk + "; start n0", c.first}, {c.then, c.want}} {
				s.out.Reset()
				if s.play(step[0] + "; advance by=1m; status n0 why"); s.Err() != nil || !strings.Contains(s.out.String(), step[1]) {
					t.Fatalf("want %q in:\n%s%v", step[1], &s.out, s.Err())
				}
			}
		})
	}
}

// One side admits n6, and the other removes most of n0's witnesses. n6 does not hear of the merge, and those that were removed run on beside it.
func TestANodeKeepsItsWitnessesUntilAForksNewcomerHasTheMerge(t *testing.T) {
	s := tell(t, "found size=6; cut n1 / others")
	s.Fork(func() {
		for _, n := range s.Nodes[2:] {
			s.Remove(n, s.Nodes[1])
		}
	}, func() {
		s.offices = 1 // so that it becomes no witness
		s.Admit(s.Nodes[0])
	})
	s.play("cut n1 / n6; start n6; advance by=1m; heal; cut n0 n1 / n2..n6; advance by=1m; write n0 id=a text=erosion")
	if s.Err() != nil || s.Nodes[0].process.chain.Current().Forks() != 1 || strings.Contains(s.out.String(), "acknowledged") {
		t.Fatalf("it must merge, and take no write: %s%v", &s.out, s.Err())
	}
	s.out.Reset()
	if s.play("heal; advance by=2m; write n0 id=b text=erosion"); s.Err() != nil || !strings.Contains(s.out.String(), "acknowledged") {
		t.Fatalf("it takes no write once all have the roster: %s%v", &s.out, s.Err())
	}
}
