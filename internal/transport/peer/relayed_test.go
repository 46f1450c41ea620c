package peer

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

// apart starts two relays, and two nodes that have no address.
func apart(t *testing.T, adjust ...func(*Mesh)) (relays []*testNode, a, b *testNode) {
	alliance := newAlliance(t, 4)
	for id := 2; id < 4; id++ {
		alliance.Step(roster.Step{Action: roster.Move, Archive: alliance.Roster.Members[id].Archive, Addr: roster.NoAddr(rostertest.Public(alliance.Keys[id]))})
	}
	relays = []*testNode{start(t, alliance, 0), start(t, alliance, 1)}
	a, b = startAt(t, alliance, 2, "127.0.0.1:0", adjust...), startAt(t, alliance, 3, "127.0.0.1:0", adjust...)
	eventually(t, "all links are up", func() bool {
		return a.Stats().Up+b.Stats().Up == 6 && relays[0].Stats().Carried+relays[1].Stats().Carried == 1
	})
	return relays, a, b
}

func TestNodesWithNoAddressTalkThroughOneRelayAndThenAnother(t *testing.T) {
	t.Parallel()
	relays, a, b := apart(t)
	talk := func() {
		for _, size := range []int{0, 1400, 1401, 30_000, 3 << 20} {
			body := bytes.Repeat([]byte{byte(size)}, size)
			a.ask(b.Self(), body)
			got := next(t, b.inbox)
			if b.answer(got, got.body); got.from.Machine != a.Self() || !bytes.Equal(next(t, a.inbox).body, body) {
				t.Fatalf("%d bytes came back changed", size)
			}
		}
	}
	talk()
	first, _ := a.RelayOf(b.Self())
	relays[first].stop()
	eventually(t, "the other relay is in use", func() bool {
		there, up := a.RelayOf(b.Self())
		back, alsoUp := b.RelayOf(a.Self())
		return up && alsoUp && there != first && back != first
	})
	talk()
}

func TestACircuitIsAConnection(t *testing.T) {
	t.Parallel()
	_, a, b := apart(t, func(m *Mesh) {
		m.cfg.AcceptCircuit = func(c net.Conn) {
			defer c.Close()
			_, _ = io.CopyN(c, c, 1<<20)
		}
	})
	if _, err := a.DialCircuit(t.Context(), wire.MachineID(9)); err == nil {
		t.Error("a machine that is in no roster answered")
	}
	c, err := a.DialCircuit(t.Context(), b.Self())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_ = c.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read of nothing gave %v", err)
	}
	_ = c.SetDeadline(time.Now().Add(patience))
	sent := bytes.Repeat([]byte("tidewater mirror"), 1<<16)
	go func() { _, _ = c.Write(sent) }()
	if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes came back: %v", len(got), err)
	}
}
