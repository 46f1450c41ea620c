package link

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAWindowRemembersAsASetDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var w window
	came := map[uint64]bool{}
	for range 20000 {
		number := uint64(max(int(w.top)+random.IntN(330)-300+random.IntN(50)/49*600, 1))
		if want := came[number] || number+setSize <= w.top; w.has(number) != want {
			t.Fatalf("has(%d) below %d is %v", number, w.top, !want)
		} else if !want {
			w.add(number)
			came[number] = true
		}
	}
}

func TestRepliesAreKeptForAWhileAndWithinALimit(t *testing.T) {
	var r replies
	to, body := new(Conn), bytes.Repeat([]byte{1}, 1000)
	for n := range uint64(100) {
		now := time.Duration(n) * keepReplies / 10
		r.keep(keptReply{to: to, number: n, sent: now}, body)
		if _, got, ok := r.find(to, max(n, 10)-10); !ok || !bytes.Equal(got, body) {
			t.Fatalf("at %v a reply is gone too soon", now)
		}
	}
	if _, _, ok := r.find(to, 70); ok {
		t.Error("an old reply is still kept")
	}
	if _, _, ok := r.find(new(Conn), 99); ok {
		t.Error("a reply is found for another connection")
	}
	for n := uint64(100); r.keep(keptReply{to: to, number: n, sent: 10 * keepReplies}, body); n++ {
		if len(r.young.bodies) > maxKept {
			t.Fatal("there is no limit")
		}
	}
}
