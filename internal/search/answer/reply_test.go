package answer

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/transport/ask"
)

// addressed notes the purpose of the reply to each return address.
type addressed struct {
	wire.Net
	purposes map[wire.ReturnAddress]wire.Purpose
}

func (n addressed) Reply(to wire.ReturnAddress, purpose wire.Purpose, _ []byte) bool {
	n.purposes[to] = purpose
	return true
}

func TestAReplyHasTheReturnAddressAndThePurposeOfItsRequest(t *testing.T) {
	b := newBench(t, "r")
	net := addressed{b.cfg.Net, map[wire.ReturnAddress]wire.Purpose{}}
	b.cfg.Net = net
	search := func(bytes int) []byte {
		return (&ask.Search{Bodies: 1, Bytes: bytes, Page: firstPage, Query: (&query.Query{}).Append(nil)}).Append(nil)
	}
	for i, c := range []struct {
		op      ask.Op
		payload []byte
		want    wire.Purpose
	}{
		{ask.OpSearch, search(0), wire.ForAsk},
		{ask.OpSearch, search(1 << 20), wire.ForPiece},
		{ask.OpProve, nil, wire.ForProbe},
		{ask.OpStats, nil, wire.ForStats},
		{99, nil, wire.ForAsk}, // it is turned away at once
	} {
		from := wire.ReturnAddress{Machine: 1, Exchange: uint64(100 + i)}
		if err := b.Receive(b.now, from, (&ask.Request{Op: c.op, Budget: time.Second, Payload: c.payload}).Append(nil)); err != nil {
			t.Fatal(err)
		}
		b.Serve()
		if got, ok := net.purposes[from]; !ok || got != c.want {
			t.Errorf("operation %d has a reply: %v, for %v", c.op, ok, got)
		}
	}
}

func TestAnAskThatExpiredUnreadIsNotServed(t *testing.T) {
	b := newBench(t, "r")
	search := ask.Search{Page: firstPage, Query: (&query.Query{}).Append(nil)}
	request := ask.Request{Op: ask.OpSearch, Budget: time.Second, Payload: search.Append(nil)}
	if err := b.Receive(b.now, wire.ReturnAddress{Machine: 1, Waited: time.Second}, request.Append(nil)); err != nil {
		t.Fatal(err)
	}
	if b.Serve(); b.Stats.Shed.Load() != 1 || b.Stats.Answered.Load() > 0 {
		t.Error("the store was searched for a planner that has given up")
	}
}
