package peer

import (
	"log/slog"
	"net"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/transport/link"
)

func TestAVisitFindsTheOneRelayAmongManyThatAreDown(t *testing.T) {
	t.Parallel()
	const relay, callee, callers = 0, 1, 3
	a := newAlliance(t, 24)
	for id := callee; id <= callee+callers; id++ {
		a.Step(roster.Step{Action: roster.Move, Archive: a.Roster.Members[id].Archive, Addr: roster.NoAddr(rostertest.Public(a.Keys[id]))})
	}
	a.Seed = a.Roster.File()
	hub := start(t, a, relay)
	to := startAt(t, a, callee, "127.0.0.1:0", func(m *Mesh) {
		m.cfg.AcceptCircuit = func(c net.Conn) { _, _ = c.Read(make([]byte, 1)); _ = c.Close() }
	})
	hub.await(t, to.Self(), wire.Up)
	for _, key := range a.Keys[callee+1:][:callers] {
		conn, err := Visit(t.Context(), Config{Listen: "127.0.0.1:0", Node: link.Node{Key: key, Chain: a.Chain(vfs.NewMem()), Log: slog.New(slog.DiscardHandler)}}, to.Self())
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.Close()
	}
}
