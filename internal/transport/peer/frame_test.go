package peer

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater/internal/testing/mutate"
	"tidewater/internal/transport/wire"
)

func connInto(m *Mesh, handle func(wire.Kind, []byte)) *conn {
	m.cfg.Handle = func(_ wire.MachineID, kind wire.Kind, body []byte) { handle(kind, body) }
	return &conn{link: &link{mesh: m}}
}

func TestInterleavedLanesKeepTheirMessages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sent, got [laneCount][]string
	c := connInto(new(Mesh), func(kind wire.Kind, body []byte) { got[laneOf(kind)] = append(got[laneOf(kind)], string(body)) })
	var b backlog
	for i := 0; i < 5000 || b.size() > 0; i++ {
		if i < 5000 && random.IntN(4) == 0 {
			kind, body := wire.Gossip+wire.Kind(random.IntN(5)), bytes.Repeat([]byte{byte(i)}, random.IntN(5*maxPayload))
			sent[laneOf(kind)] = append(sent[laneOf(kind)], string(body))
			b.push(kind, body)
		} else if frame, _ := b.appendFrame(nil); frame != nil {
			if err := c.handleFrame(frame); err != nil {
				t.Fatal(err)
			}
		}
	}
	if !cmp.Equal(sent, got) || c.partial != nil {
		t.Error("the lanes delivered other messages than they took")
	}
}

func TestEndlessMessagesAreCutOff(t *testing.T) {
	m := new(Mesh)
	frame := append([]byte{byte(wire.Bulk) | moreFlag}, make([]byte, 1<<14)...)
	feed := func() (err error) {
		for c := connInto(m, nil); err == nil; {
			err = c.handleFrame(frame)
		}
		return err
	}
	if err := feed(); !errors.Is(err, errBadFrame) || m.assembling.Load() > wire.MaxBody {
		t.Errorf("one link held %d bytes: %v", m.assembling.Load(), err)
	}
	m.assembling.Store(assemblyLimit)
	if err := feed(); !errors.Is(err, errTooMuch) || m.assembling.Load() > assemblyLimit+2*assemblyReserve {
		t.Errorf("all links held %d bytes: %v", m.assembling.Load(), err)
	}
}

func TestBadFrameEndsOnlyThatConnection(t *testing.T) {
	a := newAlliance(t, 2)
	bad, node := start(t, a, 0), start(t, a, 1)
	bad.reaches(t, node)
	l := bad.linkTo(1)
	eventually(t, "the bad frame is sent", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return !l.conn.flushing && l.conn.writeNowLocked(0, nil) == nil
	})
	next(t, node.downs)
	next(t, bad.downs)
	if n := node.Stats().Violations; n != 1 {
		t.Errorf("%d violations", n)
	}
	bad.reaches(t, node)
}

func FuzzFrames(f *testing.F) {
	mutate.Add(f, []byte("\x85ab\x00\x01c\x00\x05d"))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, delivered := new(Mesh), 0
		c := connInto(m, func(kind wire.Kind, body []byte) { delivered += len(body) })
		for frame := range bytes.SplitSeq(data, []byte{0}) {
			if c.handleFrame(frame) != nil {
				break
			}
		}
		if held := int(m.assembling.Load()); held < 0 || delivered+held > len(data) {
			t.Errorf("%d bytes gave %d delivered and %d held", len(data), delivered, held)
		}
	})
}

func TestMessagesOfALaterKindAreDropped(t *testing.T) {
	var got []wire.Kind
	c := connInto(new(Mesh), func(kind wire.Kind, _ []byte) { got = append(got, kind) })
	for _, frame := range [][]byte{{99 | moreFlag, 1}, {byte(wire.Ask), 2}, {99, 3}, {byte(wire.Gossip), 4}} {
		if err := c.handleFrame(frame); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(got, []wire.Kind{wire.Ask, wire.Gossip}) {
		t.Errorf("handled %v", got)
	}
}
