package witness

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/register"
)

func TestOnlyAnAddendumIsTakenForOne(t *testing.T) {
	for kind := tell; kind <= testimony; kind++ {
		if m := (message{kind: kind, nonce: uint64(addendum), round: 1}); IsAppend(wire.Witness, m.encode()) != (kind == addendum) {
			t.Errorf("wrong about kind %d", kind)
		}
	}
}

// numbered gives each request a return address, and counts those whose reply has yet to use it.
type numbered struct {
	wire.Net
	from *testNode
	open map[wire.ReturnAddress]bool
	// released sends each bare append as an addendum.
	released bool
}

func (n numbered) Request(r wire.Request, body []byte) bool {
	from := wire.ReturnAddress{Machine: n.from.id.FirstMachine(), Exchange: uint64(len(n.open) + 1)}
	if n.open[from] = true; n.released && r.Purpose == wire.ForAddendum {
		a, _ := register.Decode(body)
		m := message{kind: addendum, nonce: a.Nonce, asker: a.Process, sent: a.Sent, round: a.Epoch, stamps: readStamps(a.Stamps), head: a.Head, delta: a.Delta, have: a.Have}
		r.Purpose, body = wire.ForWitness, m.encode()
	}
	return n.from.net.nodes[r.To].take(from, r.Purpose.Kind(), body)
}

func (n numbered) Reply(to wire.ReturnAddress, purpose wire.Purpose, body []byte) bool {
	n.open[to] = false
	return n.Net.Reply(to, purpose, body)
}

func TestAnAppendOfEitherFormIsARequestThatItsReceiptAnswers(t *testing.T) {
	for _, released := range []bool{false, true} {
		net, open := newNet(t, 4), map[wire.ReturnAddress]bool{}
		for _, n := range net.nodes {
			n.cfg.Net = numbered{n.cfg.Net, n, open, released}
			n.cfg.Courier.net = n.cfg.Net
		}
		net.nodes[0].insist("record", 0, 0)
		net.run(20 * time.Millisecond)
		if len(open) < 3 || slices.Contains(slices.Collect(maps.Values(open)), true) {
			t.Errorf("released %v: of the requests, these are open: %v", released, open)
		}
	}
}

func TestTheNotesOfTheReleaseMoveIntoOneFile(t *testing.T) {
	home := vfs.NewMem()
	must(t, errors.Join(
		vfs.WriteFile(home, "taking-over", []byte("lease\n")), vfs.WriteFile(home, "amnesia", []byte("12")), vfs.SaveCBOR(home, "removals", 1, 3),
		vfs.SaveCBOR(home, "witness-reset", 1, uint64(77)), vfs.SaveCBOR(home, "behind", 1, map[string]uint64{"Passed": 5, "Seq": 6}),
	))
	must(t, updateNotes(home, func(n *notes) { n.Removals++ }))
	want := notes{Takeover: leaseOwed, Roster: 77, Removals: 4, ForgotUpTo: 12, Behind: behind{5, 6}}
	if got, err := readNotes(home); got != want || err != nil || !slices.Equal(home.Names(), []string{notesFile}) {
		t.Errorf("the files %v give %+v, %v", home.Names(), got, err)
	}
}
