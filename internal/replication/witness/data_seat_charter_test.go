package witness

import (
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
)

// recharter moves all nodes but the last to a new charter, and returns that one unopened. With an admission it is no founder.
func (net *testNet) recharter(admission *roster.Step) *testNode {
	a, last := net.alliance, len(net.nodes)-1
	founders := a.Founders()
	late := founders[last]
	if admission != nil {
		founders = founders[:last]
	}
	entry, err := roster.Charter{Name: "anew", Stewards: a.Roster.Stewards, Founders: founders}.Sign(a.Steward)
	must(net.t, err)
	a.Seed = roster.EncodeFile(entry)
	if a.Roster = a.Chain(vfs.NewMem()).Current(); admission != nil {
		a.Step(roster.Step{Action: roster.Admit, Archive: late.Archive, Key: late.Key, Addr: late.Addr, Used: admission.Used})
		a.Seed = a.Roster.File()
	}
	for _, n := range net.nodes[:last] {
		must(net.t, removeFiles(n.data, "roster"))
		n.open()
		must(net.t, Vouch(n.home))
	}
	return net.nodes[last]
}

func TestALostFolderThatIsAdmittedAfterANewCharterNeedsVouch(t *testing.T) {
	net := newNet(t, 3)
	net.nodes[2].insist("first", 0, 0)
	n := net.recharter(&roster.Step{Used: true})
	n.home, n.data = vfs.NewMem(), vfs.NewMem()
	n.wantsVouch("an earlier charter")
}

func TestABoundNewcomerNeedsNoVouchAfterANewCharter(t *testing.T) {
	n := newNet(t, 3).recharter(&roster.Step{})
	n.home, n.data = vfs.NewMem(), vfs.NewMem()
	n.open()
	if n.net.run(5 * time.Second); !n.Status().Writes {
		t.Errorf("%+v", n.Status())
	}
}

func TestANewCharterNeedsVouchWithoutDataOrNotes(t *testing.T) {
	for _, wrote := range []bool{false, true} {
		net := newNet(t, 3)
		if wrote {
			net.nodes[2].insist("first", 0, 0)
		}
		n := net.recharter(nil)
		n.data = vfs.NewMem()
		if must(t, n.home.Remove(notesFile)); wrote { // release 0.4.0 noted no alliance
			must(t, AcceptLoss(n.home, false, 0))
		}
		n.wantsVouch("an earlier charter")
	}
}
