package sim

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"tidewater/internal/membership/roster"
)

// Each story ends with a search far from the records of n0, whose node is down and whose mirror has led.
func TestALeadingMirrorStandsInForItsNode(t *testing.T) {
	t.Parallel()
	const (
		failOver = "; kill n0; write m0 id=b text=survey at=0,50; advance by=3s"
		stewards = "found size=5 mirrors=1; trust; set-stewards; submit n1; advance by=30s"
		far      = "; advance by=45s; search n1 at=10,50"
	)
	for name, commands := range map[string]string{
		"after a change of stewards":    stewards + failOver + "; kill m0" + far,
		"and one that it had to recall": stewards + "; kill n0 m0; restart n1..n4; start m0; advance by=10s; write m0 id=b text=survey at=0,50; kill m0" + far,
		"through a removal":             "found size=3 mirrors=1; admit n1 count=1; advance by=60s" + failOver + "; remove n2 / n1" + far,
		"to a member that starts":       "found size=7 mirrors=1; remove n6 / n1; advance by=30s; remove n5 / n1; advance by=30s; remove n4 / n1; advance by=30s" + failOver + "; restart n1" + far,
		"after its own removal":         "found size=5 mirrors=1" + failOver + "; kill m0; new-mirror n0; admit-mirror m0 / n1; advance by=5s; restart n1" + far,
		"and a restart of every member": "found size=5 mirrors=1" + failOver + "; kill m0; new-mirror n0; admit-mirror m0 / n1; advance by=5s; kill n1..n4; start n1..n4" + far,
		"and the return of a witness":   "found size=7 mirrors=1; kill n2" + failOver + "; kill m0; new-mirror n0; admit-mirror m0 / n1; advance by=30s; start n2; advance by=30s; restart n1; advance by=30s; kill n5 n6" + far,
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, commands)
			if out := s.out.String(); s.Err() != nil || !strings.Contains(out, "acknowledged\n") || !strings.Contains(out, "search n1: complete") {
				t.Errorf("%s%v", out, s.Err())
			}
		})
	}
}

func TestAMirrorThatStopsCleanlyAfterALoadIsRuledOut(t *testing.T) {
	s := tell(t, "found size=4 mirrors=1; kill n0; write m0 id=b text=survey; write m0 id=a text=erosion count=4000; write m0 id=c text=erosion count=4000; write m0 id=d text=erosion count=4000")
	m := s.Nodes[0].Mirror
	s.poll(10*time.Second, 100*time.Millisecond, func() string {
		if m.process.mirror.Finishing() {
			return "finishing"
		}
		return ""
	})
	if m.Stop(); s.spoilsWords() {
		t.Error("it spoils searches")
	}
}

func TestAMirrorGivesUpTheSideOfAForkThatItsNodeHas(t *testing.T) {
	s := tell(t, "found size=5 mirrors=1; cut n0 m0 / n1..n4")
	n, a := s.Nodes[0], s.alliance
	base, seed := a.Roster, a.Seed
	a.Step(roster.Step{Action: roster.SetStewards, Stewards: []ed25519.PublicKey{s.Nodes[4].identity()}})
	s.Submit(n)
	a.Roster, a.Seed, s.forked = base, seed, true
	s.Admit(s.Nodes[1]).Start()
	s.Advance(10 * time.Second)
	n.Stop()
	s.Heal()
	a.Seed = a.Roster.File()
	n.CopyInRoster()
	if err := n.disk.home.Remove("roster"); err != nil {
		t.Fatal(err)
	}
	n.Start()
	s.Advance(time.Minute)
	n.Kill()
	write := n.Mirror.Write(Put("a", "erosion", nil, 100))
	if s.Advance(30 * time.Second); !write.Done || write.Err != nil || s.Err() != nil {
		t.Errorf("the mirror's write: %v, %v", write.Err, s.Err())
	}
}

func TestALeadingMirrorKeepsThePaceOfItsAlliance(t *testing.T) {
	t.Parallel()
	s := tell(t, "found size=50 mirrors=1 empty; kill n0; write m0 id=b text=survey; advance by=5s")
	m := s.Nodes[0].Mirror
	before := m.process.mirror.Publisher().Version()
	for i := range 100 {
		m.Write(newWords(i, 1))
		s.Advance(200 * time.Millisecond)
	}
	if signed := m.process.mirror.Publisher().Version() - before; signed < 5 || signed > 14 || s.Err() != nil {
		t.Errorf("%d versions in 20 s, at a pace of 2 s: %v", signed, s.Err())
	}
}
