package server_test

import (
	"testing"
	"time"

	"tidewater/internal/storage/shelf"
	"tidewater/internal/transport/admission"
)

func TestAShelfThatStaysBehindTurnsAwayLowBidsAndTellsItsLag(t *testing.T) {
	r := start(t)
	session, replies := r.server.Connect(), make(chan []byte)
	defer session.Close()
	// A worker waits until its reply is taken. A refusal comes before Handle returns.
	open := 0
	call := func(bid admission.Bid, tells bool) (refusal []byte) {
		refused := make(chan []byte, 1)
		session.Handle((&shelf.Request{Op: shelf.OpPing, Within: time.Minute, Bid: bid, TellsLag: tells}).Append(nil), func(reply []byte) {
			if reply = append([]byte(nil), reply...); shelf.Status(reply[len(reply)-1]) == shelf.Busy {
				refused <- reply
			} else {
				replies <- reply
			}
		})
		if len(refused) > 0 {
			return <-refused
		}
		open++
		return nil
	}
	var last []byte
	for turn := range 300 {
		if turn == 10 && call(1, true) != nil {
			t.Error("a short queue has a price")
		}
		for range 2 {
			if call(0, true) != nil {
				t.Fatal("a call with no bid was turned away")
			}
		}
		r.ahead.Add(int64(5 * time.Millisecond))
		last, open = <-replies, open-1
	}
	if len(last) != 3 || shelf.Status(last[0]) != shelf.Behind || last[1] < 200 {
		t.Errorf("half a second behind, it replied %v", last)
	}
	if told, untold := call(1, true), call(1, false); len(told) != 3 || len(untold) != 1 {
		t.Errorf("a low bid got %v, and from a head of the last release %v", told, untold)
	}
	for range open {
		<-replies
	}
}
