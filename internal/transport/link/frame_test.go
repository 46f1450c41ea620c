package link

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater/internal/base/wire"
	"tidewater/internal/testing/mutate"
)

func connInto(m *Core, handle func(wire.Kind, []byte)) *Conn {
	m.cfg.Handle = func(_ wire.ReturnAddress, kind wire.Kind, body []byte) { handle(kind, body) }
	return &Conn{link: &link{core: m}}
}

func TestInterleavedLanesKeepTheirMessages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sent, got [laneCount][]string
	c := connInto(new(Core), func(kind wire.Kind, body []byte) { got[laneOf(kind)] = append(got[laneOf(kind)], string(body)) })
	var b backlog
	for i := 0; i < 5000 || b.size() > 0; i++ {
		if i < 5000 && random.IntN(4) == 0 {
			kind, body := wire.Gossip+wire.Kind(random.IntN(5)), bytes.Repeat([]byte{byte(i)}, random.IntN(5*maxPayload))
			sent[laneOf(kind)] = append(sent[laneOf(kind)], string(body))
			b.push(0, message{kind: kind, body: body})
		} else if b.size() > 0 {
			first := b.first()
			frame, rest := appendFrame(nil, first.kind, first.body)
			if first.body = rest; len(rest) == 0 {
				b.remove(laneOf(first.kind), 0)
			}
			if err := c.receiveFrame(frame); err != nil {
				t.Fatal(err)
			}
		}
	}
	if !cmp.Equal(sent, got) || c.partial != nil {
		t.Error("the lanes delivered other messages than they took")
	}
}

func TestEndlessMessagesAreCutOff(t *testing.T) {
	m := new(Core)
	frame := append([]byte{byte(wire.Bulk) | moreFlag}, make([]byte, 1<<14)...)
	feed := func() (err error) {
		for c := connInto(m, nil); err == nil; {
			err = c.receiveFrame(frame)
		}
		return err
	}
	if err := feed(); !errors.Is(err, ErrBadFrame) || m.assembling.Load() > wire.MaxBody {
		t.Errorf("one link held %d bytes: %v", m.assembling.Load(), err)
	}
	m.assembling.Store(assemblyLimit)
	if err := feed(); !errors.Is(err, errTooMuch) || m.assembling.Load() > assemblyLimit+2*assemblyReserve {
		t.Errorf("all links held %d bytes: %v", m.assembling.Load(), err)
	}
}

func TestBadFrameEndsOnlyThatConnection(t *testing.T) {
	w := newWorld(t, 2, 1)
	bad, node := w.pair()
	bad.linkTo(1).conn.streamLocked(message{})
	w.until("both ends report the link down", func() bool { return len(bad.downs) > 0 && len(node.downs) > 0 })
	if n := node.Stats().Violations; n != 1 {
		t.Errorf("%d violations", n)
	}
	exchange(bad, node, nil, nil)
}

func FuzzFrames(f *testing.F) {
	mutate.Add(f, []byte("\x85ab\x00\x01c\x00\x05d"))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, delivered := new(Core), 0
		c := connInto(m, func(kind wire.Kind, body []byte) { delivered += len(body) })
		for frame := range bytes.SplitSeq(data, []byte{0}) {
			if c.receiveFrame(frame) != nil {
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
	c := connInto(new(Core), func(kind wire.Kind, _ []byte) { got = append(got, kind) })
	for _, frame := range [][]byte{{99 | moreFlag, 1}, {byte(wire.Ask), 2}, {99, 3}, {byte(wire.Gossip), 4}} {
		if err := c.receiveFrame(frame); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(got, []wire.Kind{wire.Ask, wire.Gossip}) {
		t.Errorf("handled %v", got)
	}
}

func TestLargeAnswersQueueUpAndLeaveRoomForAsks(t *testing.T) {
	var b backlog
	page, pages := make([]byte, 3<<20), 0
	for ; b.hasRoom(wire.Answer, len(page), int64(b.size())); pages++ {
		if b.push(0, message{kind: wire.Answer, body: page}); !b.hasRoom(wire.Ask, 100, int64(b.size())) {
			t.Fatalf("an ask is dropped behind %d pages", pages+1)
		}
	}
	if pages < 20 || b.size() > answerLimit+len(page)+messageCost {
		t.Errorf("%d pages were queued, in %d bytes", pages, b.size())
	}
}
