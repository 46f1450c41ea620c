package steward

import (
	"context"
	"errors"
	"os"
	"testing"

	"tidewater/internal/roster"
	"tidewater/internal/roster/rostertest"
	"tidewater/internal/vfs"
)

type fakeNode struct {
	chain   *roster.Chain
	numbers map[string]uint64
}

func (n *fakeNode) RosterFile(context.Context) ([]byte, error) { return n.chain.File(), nil }

func (n *fakeNode) SubmitRoster(_ context.Context, entry []byte) error {
	_, err := n.chain.Extend(entry)
	return err
}

func (n *fakeNode) RosterNumbers(context.Context) (map[string]uint64, error) { return n.numbers, nil }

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
		cards = append(cards, Card{m.Archive, m.Key, m.Addr})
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
}
