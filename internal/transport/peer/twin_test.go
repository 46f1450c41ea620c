package peer

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/transport/link"
)

func lookUpAfter(delay time.Duration) func(context.Context, string, string) ([]netip.Addr, error) {
	return func(context.Context, string, string) ([]netip.Addr, error) {
		time.Sleep(delay)
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}
}

// namedAlliance has two members that are known by name, and listen on addrs.
func namedAlliance(t *testing.T) (_ *rostertest.Alliance, addrs []string) {
	var names []string
	for range 2 {
		addr := freeAddr(t)
		_, port, _ := net.SplitHostPort(addr)
		addrs, names = append(addrs, addr), append(names, "harbor.test:"+port)
	}
	return rostertest.NewAt(names, 1), addrs
}

func TestLinksComeUpBehindASlowNameServer(t *testing.T) {
	t.Parallel()
	a, addrs := namedAlliance(t)
	slow := func(m *Mesh) { m.dialer.Lookup = lookUpAfter(link.HandshakeTimeout + time.Second) }
	other := openAt(t, a, 1, addrs[1], slow)
	startAt(t, a, 0, addrs[0], slow).reaches(t, other.run(t))
}

func TestACopyBehindASlowNameServerStartsButStopsBeforeItDials(t *testing.T) {
	t.Parallel()
	a, addrs := namedAlliance(t)
	quick := func(m *Mesh) { m.dialer.Lookup = lookUpAfter(0) }
	other := openAt(t, a, 1, addrs[1], quick)
	startAt(t, a, 0, addrs[0], quick).reaches(t, other.run(t))

	chain, dialer := a.Chain(vfs.NewMem()), twinDialer()
	dialer.Lookup = lookUpAfter(2 * twinTimeout)
	done, err := checkAlone(t.Context(), dialer, a.Keys[0], chain)
	if done || err != nil {
		t.Fatalf("the start waited for the name server: %v, %v", done, err)
	}
	twin, err := New(Config{Listen: freeAddr(t), TwinUnchecked: true, Node: link.Node{Key: a.Keys[0], Chain: chain, Log: slog.New(slog.DiscardHandler)}})
	if err != nil {
		t.Fatal(err)
	}
	twin.dialer.Lookup = dialer.Lookup
	twin.Send(1, wire.ForGossip, nil)
	if err := twin.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "already running") || len(other.downs)+len(other.inbox) > 0 {
		t.Errorf("Run returned %v, and the other member saw %d breaks", err, len(other.downs))
	}
}
