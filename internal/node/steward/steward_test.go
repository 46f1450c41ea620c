package steward

import (
	"context"
	"errors"
	"maps"
	"os"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

type fakeNode struct {
	chain   *roster.Chain
	numbers map[string]uint64
	rivals  map[string]uint64 // versions across a fork
}

func (n *fakeNode) RosterFile(context.Context) ([]byte, error) { return n.chain.File(), nil }

func (n *fakeNode) SubmitRoster(_ context.Context, entry []byte) error {
	_, err := n.chain.Extend(entry)
	return err
}

func (n *fakeNode) RosterVersions(context.Context) (map[string]uint64, error) {
	versions := map[string]uint64{}
	for archive, number := range n.numbers {
		if r := n.chain.Current().At(number); r != nil {
			versions[archive] = r.Version()
		}
	}
	maps.Copy(versions, n.rivals)
	return versions, nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string) *Book {
	t.Helper()
	b, err := Open(dir)
	must(t, err)
	return b
}

func found(t *testing.T, members int) (dir string, node *fakeNode) {
	t.Helper()
	dir = t.TempDir()
	_, err := Init(dir)
	must(t, err)
	var cards []Card
	for _, m := range rostertest.New(members, 1).Roster.Members {
		cards = append(cards, Card{Archive: m.Archive, Key: m.Key, Addr: m.Addr()})
	}
	b, err := Found(dir, "test", nil, cards)
	must(t, err)
	chain, err := roster.OpenChain(vfs.NewMem(), b.File())
	must(t, err)
	return dir, &fakeNode{chain: chain}
}

var reset = roster.Step{Action: roster.ResetWitnesses, Archive: "a0000"}

func TestAStepWaitsForMoreThanHalfToStoreTheLast(t *testing.T) {
	dir, node := found(t, 4)
	must(t, open(t, dir).Sign(roster.Step{Action: roster.Remove, Archive: "a0003"}))
	// The removed member's word does not count.
	node.numbers = map[string]uint64{"a0000": 2, "a0001": 2, "a0002": 1, "a0003": 2}
	submitErr, signErr := open(t, dir).Submit(t.Context(), node, 0), open(t, dir).Sign(reset)
	if !errors.Is(submitErr, roster.ErrUnsettled) || !errors.Is(signErr, roster.ErrUnsettled) || node.chain.Current().Number != 2 {
		t.Fatalf("with half storing the step: %v; %v", submitErr, signErr)
	}
	node.numbers["a0002"] = 2
	must(t, open(t, dir).Submit(t.Context(), node, 0))
	must(t, open(t, dir).Sign(reset))
}

func TestAPairCanShrinkAndGoOn(t *testing.T) {
	dir, node := found(t, 2)
	must(t, open(t, dir).Sign(roster.Step{Action: roster.Remove, Archive: "a0001"}))
	node.numbers = map[string]uint64{"a0000": 2}
	must(t, open(t, dir).Submit(t.Context(), node, 0))
	must(t, open(t, dir).Sign(reset))
}

func TestASecondStewardCatchesUpOrIsToldOfAFork(t *testing.T) {
	dir, node := found(t, 1)
	behind, forked := t.TempDir(), t.TempDir()
	must(t, errors.Join(os.CopyFS(behind, os.DirFS(dir)), os.CopyFS(forked, os.DirFS(dir))))
	node.numbers = map[string]uint64{"a0000": 2}
	must(t, open(t, dir).Sign(reset))
	must(t, open(t, dir).Submit(t.Context(), node, 0))

	must(t, open(t, behind).Submit(t.Context(), node, 0))
	if n := open(t, behind).Roster.Number; n != 2 {
		t.Errorf("the second steward has roster %d", n)
	}
	must(t, open(t, forked).Sign(roster.Step{Action: roster.Move, Archive: "a0000", Addr: "h:1"}))
	if err := open(t, forked).Submit(t.Context(), node, 0); !errors.Is(err, roster.ErrFork) {
		t.Errorf("a fork gave %v", err)
	}
	// Its step was dropped, so it can sign again.
	must(t, open(t, forked).Submit(t.Context(), node, 0))
	must(t, open(t, forked).Sign(roster.Step{Action: roster.Move, Archive: "a0000", Addr: "h:1"}))
	node.numbers["a0000"] = 3
	must(t, open(t, forked).Submit(t.Context(), node, 0))
}

func TestAnotherStepUnderTheSameNumberSettlesNothing(t *testing.T) {
	dir, node := found(t, 3)
	rival := t.TempDir()
	must(t, os.CopyFS(rival, os.DirFS(dir)))
	must(t, open(t, dir).Sign(reset))
	must(t, open(t, rival).Sign(roster.Step{Action: roster.Move, Archive: "a0000", Addr: "h:1"}))
	theirs := open(t, rival).Roster
	node.numbers, node.rivals = map[string]uint64{"a0000": 2}, map[string]uint64{"a0001": theirs.Version(), "a0002": theirs.Version()}
	if err := open(t, dir).Submit(t.Context(), node, 0); !errors.Is(err, roster.ErrUnsettled) {
		t.Fatalf("with most members on the other side: %v", err)
	}

	_, err := node.chain.Extend(theirs.Entries(1)...)
	must(t, err)
	node.numbers, node.rivals = map[string]uint64{"a0000": 3, "a0001": 3}, nil
	for _, folder := range []string{dir, rival} {
		must(t, open(t, folder).Submit(t.Context(), node, 0))
		if r := open(t, folder).Roster; r.Number != 3 || r.Members[0].Addr() != "h:1" || r.Members[0].WitnessReset == 0 {
			t.Errorf("after the merge a steward has roster %d, with %+v", r.Number, r.Members[0])
		}
	}
}

func TestEveryStepThatIsDroppedIsNamed(t *testing.T) {
	dir, node := found(t, 3)
	forked := t.TempDir()
	must(t, os.CopyFS(forked, os.DirFS(dir)))
	node.numbers = map[string]uint64{"a0000": 2, "a0001": 2, "a0002": 2}
	must(t, open(t, dir).Sign(reset))
	must(t, open(t, dir).Submit(t.Context(), node, 0))
	for _, archive := range []string{"a0001", "a0002"} {
		must(t, open(t, forked).Sign(roster.Step{Action: roster.Remove, Archive: archive}))
	}
	err := open(t, forked).Submit(t.Context(), node, 0)
	if !errors.Is(err, roster.ErrFork) || !strings.Contains(err.Error(), "the removal of a0001, the removal of a0002") {
		t.Errorf("a fork gave %v", err)
	}
}
