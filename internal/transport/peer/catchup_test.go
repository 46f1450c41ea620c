package peer

import (
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func mustStore(t *testing.T, n *testNode, entry []byte) {
	t.Helper()
	if err := n.store(entry); err != nil {
		t.Fatal(err)
	}
}

func TestARemovedNodeIsToldThatAndNoMore(t *testing.T) {
	a := newAlliance(t, 2)
	node, leaver := startTwo(t, a)
	leaver.reaches(t, node)
	leaver.stop()
	before := *a
	mustStore(t, node, a.Admit(freeAddr(t)))
	mustStore(t, node, a.Step(roster.Step{Action: roster.Remove, Archive: "a0001"}))
	mustStore(t, node, a.Admit(freeAddr(t)))

	leaver = start(t, &before, 1)
	leaver.ask(0, nil)
	eventually(t, "it learns of its removal", func() bool { return leaver.chain.Current().Removed(rostertest.Public(a.Keys[1])) })
	leaver.stop()
	if n := leaver.chain.Current().Number; n != 3 || len(node.inbox) > 0 || node.Stats().Refused == 0 {
		t.Errorf("it holds roster %d and delivered %d messages; the member has %+v", n, len(node.inbox), node.Stats())
	}
}

func TestANodeThatIsAloneLearnsOfAMemberThatDialsIt(t *testing.T) {
	a := newAlliance(t, 1)
	founder := start(t, a, 0)
	a.Admit(freeAddr(t))
	a.Admit(freeAddr(t))
	member := start(t, a, 2)
	member.await(t, 0, wire.Up)
	founder.reaches(t, member)
}

func TestAMemberOnTheShortSideOfAForkLearnsOfANewcomerThatDialsIt(t *testing.T) {
	a := newAlliance(t, 3)
	short := *a
	short.Step(roster.Step{Action: roster.Remove, Archive: "a0000"})
	a.Admit(freeAddr(t))
	a.Step(roster.Step{Action: roster.Remove, Archive: "a0002"})
	a.Merge(short.Roster)
	member, newcomer := start(t, &short, 1), start(t, a, 3)
	newcomer.await(t, 1, wire.Up)
	member.reaches(t, newcomer)
}

func TestTheSidesOfAForkMergeThoughNeitherHasBoth(t *testing.T) {
	for length := 1; length <= 3; length++ { // the newcomer's side has two steps
		a := newAlliance(t, 3)
		a.Step(roster.Step{Action: roster.ResetWitnesses, Archive: "a0002"})
		other := *a
		other.Step(roster.Step{Action: roster.Remove, Archive: "a0000"})
		for range length - 1 {
			other.Step(roster.Step{Action: roster.ResetWitnesses, Archive: "a0001"})
		}
		a.Admit(freeAddr(t))
		a.Step(roster.Step{Action: roster.Remove, Archive: "a0002"})
		member, newcomer := start(t, &other, 1), start(t, a, 3)
		newcomer.await(t, 1, wire.Up)
		member.reaches(t, newcomer)
	}
}

func TestANodeThatTheOtherSideOfAForkHasRemovedIsTold(t *testing.T) {
	for length := 1; length <= 3; length++ {
		a := newAlliance(t, 3)
		a.Step(roster.Step{Action: roster.ResetWitnesses, Archive: "a0002"})
		other := *a
		for range length {
			other.Step(roster.Step{Action: roster.ResetWitnesses, Archive: "a0001"})
		}
		a.Admit(freeAddr(t))
		a.Step(roster.Step{Action: roster.Remove, Archive: "a0001"})
		start(t, a, 0)
		leaver := start(t, &other, 1)
		leaver.ask(0, nil)
		eventually(t, "it learns of its removal", func() bool { return leaver.chain.Current().Removed(rostertest.Public(a.Keys[1])) })
	}
}
