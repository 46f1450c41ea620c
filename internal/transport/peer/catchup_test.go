package peer

import (
	"bytes"
	"crypto/tls"
	"errors"
	"testing"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/transport/wire"
)

func mustStore(t *testing.T, n *testNode, entry []byte) {
	t.Helper()
	if err := n.store(entry); err != nil {
		t.Fatal(err)
	}
}

func TestARemovedNodeIsToldThatAndNoMore(t *testing.T) {
	a := newAlliance(t, 2)
	node, leaver := start(t, a, 0), start(t, a, 1)
	leaver.reaches(t, node)
	leaver.stop()
	before := *a
	mustStore(t, node, a.Admit(freeAddr(t)))
	mustStore(t, node, a.Step(roster.Step{Action: roster.Remove, Archive: "a0001"}))
	mustStore(t, node, a.Admit(freeAddr(t)))

	leaver = start(t, &before, 1)
	leaver.Send(0, wire.Ask, nil)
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

func TestAStepThatIsForgedOrRepeatedEndsTheCatchingUp(t *testing.T) {
	for _, name := range []string{"forged", "repeated"} {
		a := newAlliance(t, 1)
		founder := start(t, a, 0)
		config := founder.tls.Clone() // with its own key, which it has no link for
		secured, err := tls.Dial("tcp", a.Roster.Members[0].Addr(), config)
		if err != nil {
			t.Fatal(err)
		}
		client := &conn{tls: secured, speaks: spoken}
		if err := errors.Join(client.writeGreeting(greeting{process: 1, ticket: 1}), client.readGreeting(), client.writeGreeting(greeting{process: 3, ticket: refusal})); err != nil {
			t.Fatal(err)
		}
		second, third := a.Admit(freeAddr(t)), a.Admit(freeAddr(t))
		bad := bytes.Clone(second)
		if name == "forged" {
			bad = bytes.Clone(third)
			bad[len(bad)-1]++
		}
		if _, err := client.tls.Write(encodeSteps([][]byte{second, bad, third})); err != nil {
			t.Fatal(err)
		}
		if err := client.readGreeting(); err == nil || founder.chain.Current().Number != 2 {
			t.Errorf("%s: read %v; the node holds roster %d", name, err, founder.chain.Current().Number)
		}
		_ = secured.Close()
	}
}
