package peer

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/transport/link"
)

// patience only ends a test that would otherwise hang.
const patience = 30 * time.Second

type delivery struct {
	from wire.ReturnAddress
	kind wire.Kind
	body []byte
}

type testNode struct {
	*Mesh
	chain *roster.Chain
	inbox chan delivery
	downs chan wire.MachineID
	// While paused is locked the node reads nothing.
	paused sync.RWMutex
	detour detour
	stop   func()
}

// detour sends a node's datagrams elsewhere once it has an address.
type detour struct {
	link.Port
	to atomic.Pointer[netip.AddrPort]
}

func (d *detour) Send(from netip.Addr, to netip.AddrPort, datagrams [][]byte) int {
	return d.Port.Send(from, *cmp.Or(d.to.Load(), &to), datagrams)
}

func (n *testNode) store(entry []byte) error {
	_, err := n.chain.Extend(entry)
	n.SetRoster(n.chain.Current())
	return err
}

// freeAddr returns an address that a mesh can listen on. A connection keeps its
// port until the test ends, so the kernel gives that to no other socket meanwhile.
func freeAddr(t testing.TB) string {
	t.Helper()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	for _, open := range []func() (net.Conn, error){func() (net.Conn, error) { return net.Dial("tcp", ln.Addr().String()) }, ln.Accept} {
		end, err := open()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = end.Close() })
	}
	return ln.Addr().String()
}

func newAlliance(t testing.TB, n int) *rostertest.Alliance {
	t.Helper()
	addrs := make([]string, n)
	for i := range addrs {
		addrs[i] = freeAddr(t)
	}
	return rostertest.NewAt(addrs, 1)
}

func start(t testing.TB, a *rostertest.Alliance, id wire.NodeID, adjust ...func(*Mesh)) *testNode {
	t.Helper()
	member, _ := a.Roster.ByID(id)
	return startAt(t, a, id, member.Addr(), adjust...)
}

func startAt(t testing.TB, a *rostertest.Alliance, id wire.NodeID, listen string, adjust ...func(*Mesh)) *testNode {
	t.Helper()
	return openAt(t, a, id, listen, adjust...).run(t)
}

// startAll runs the members once all of them listen. A member that started a second before another would rightly call it down.
func startAll(t testing.TB, a *rostertest.Alliance, adjust ...func(*Mesh)) (nodes []*testNode) {
	t.Helper()
	for id, member := range a.Roster.Members {
		nodes = append(nodes, openAt(t, a, wire.NodeID(id), member.Addr(), adjust...))
	}
	for _, n := range nodes {
		n.run(t)
	}
	return nodes
}

func startTwo(t testing.TB, a *rostertest.Alliance, adjust ...func(*Mesh)) (_, _ *testNode) {
	t.Helper()
	nodes := startAll(t, a, adjust...)
	return nodes[0], nodes[1]
}

func startThree(t testing.TB, a *rostertest.Alliance) (_, _, _ *testNode) {
	t.Helper()
	nodes := startAll(t, a)
	return nodes[0], nodes[1], nodes[2]
}

// openAt returns a node that listens, and dials nobody until it is run.
func openAt(t testing.TB, a *rostertest.Alliance, id wire.NodeID, listen string, adjust ...func(*Mesh)) *testNode {
	t.Helper()
	n := &testNode{inbox: make(chan delivery, 1<<14), downs: make(chan wire.MachineID, 1<<10), chain: a.Chain(vfs.NewMem())}
	var err error
	n.Mesh, err = newMesh(Config{Listen: listen, Node: link.Node{
		Key: a.Keys[id], Chain: n.chain, Log: slog.New(slog.DiscardHandler),
		Handle: func(from wire.ReturnAddress, kind wire.Kind, body []byte) {
			n.paused.RLock()
			defer n.paused.RUnlock()
			n.inbox <- delivery{from, kind, bytes.Clone(body)}
		},
		LinkDown: func(id wire.MachineID) { n.downs <- id },
		CatchUp:  n.store,
	}}, func(p link.Port) link.Port {
		n.detour.Port = p
		return &n.detour
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, change := range adjust {
		change(n.Mesh)
	}
	return n
}

func (n *testNode) run(t testing.TB) *testNode {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- n.Run(ctx) }()
	n.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
		if s := n.Stats(); s.QueuedBytes != 0 || s.AssemblingBytes != 0 {
			t.Errorf("a stopped mesh still counts %d queued and %d unfinished bytes", s.QueuedBytes, s.AssemblingBytes)
		}
	})
	t.Cleanup(n.stop)
	return n
}

func (n *testNode) ask(to wire.MachineID, body []byte) bool {
	return n.Request(wire.Request{To: to, Purpose: wire.ForAsk}, body)
}

func (n *testNode) answer(ask delivery, body []byte) bool {
	return n.Reply(ask.from, wire.ForAsk, body)
}

func next[T any](t testing.TB, c chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func (n *testNode) await(t testing.TB, id wire.MachineID, state wire.LinkState) {
	t.Helper()
	eventually(t, "the link reaches its state", func() bool { return n.Path(id).State == state })
}

// reaches sends one message and sees it arrive. It then lets the loser of two crossed dials end:
// if the test broke the winner first, the loser would be installed, and break as well.
func (n *testNode) reaches(t testing.TB, to *testNode) {
	t.Helper()
	if !n.ask(to.Self(), []byte("hello")) {
		t.Fatal("Send dropped the message")
	}
	if got := next(t, to.inbox); got.from.Machine != n.Self() || string(got.body) != "hello" {
		t.Fatalf("got %q from %d", got.body, got.from.Machine)
	}
	eventually(t, "no handshake is left", func() bool {
		return n.accepts.count()+to.accepts.count()+n.Stats().Handshakes+to.Stats().Handshakes == 0
	})
}
