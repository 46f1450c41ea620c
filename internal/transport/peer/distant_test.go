package peer

import (
	"net"
	"testing"
	"time"

	"tidewater/internal/transport/ask"
)

// relayDistantly passes connections from one address to another as a path with that round trip would.
func relayDistantly(t *testing.T, from, to string, trip time.Duration) {
	ln, err := net.Listen("tcp", from)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = ln.Close() })
	go func() {
		for near, err := ln.Accept(); err == nil; near, err = ln.Accept() {
			time.Sleep(trip) // TCP's own handshake, which loopback has already ended
			far, err := net.Dial("tcp", to)
			if err != nil {
				_ = near.Close()
				continue
			}
			go copyLate(far, near, trip/2)
			go copyLate(near, far, trip/2)
		}
	}()
}

func copyLate(to, from net.Conn, delay time.Duration) {
	type piece struct {
		due   time.Time
		bytes []byte
	}
	pieces := make(chan piece, 1<<10)
	defer close(pieces)
	go func() {
		defer to.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.bytes)
		}
	}()
	for {
		b := make([]byte, 1<<14)
		n, err := from.Read(b)
		if err != nil {
			return
		}
		pieces <- piece{time.Now().Add(delay), b[:n]}
	}
}

// This is expected to fail, as docs/known-issues.md says.
func TestAFirstAskOfADistantMemberIsAnsweredWithinTheDeadline(t *testing.T) {
	t.Parallel()
	const trip = 200 * time.Millisecond
	a, behind := newAlliance(t, 2), freeAddr(t)
	relayDistantly(t, a.Roster.Members[1].Addr(), behind, trip)
	owner := startAt(t, a, 1, behind)
	began := time.Now()
	asker := startAt(t, a, 0, freeAddr(t)) // where the owner cannot dial it
	answered := func() time.Duration {
		asker.ask(1, nil)
		owner.answer(next(t, owner.inbox), nil)
		next(t, asker.inbox)
		return time.Since(began)
	}
	first := answered()
	if first <= ask.DefaultDeadline {
		t.Fatalf("it took %v. This known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md", first)
	}
	eventually(t, "an ask over the same link is answered in time", func() bool {
		began = time.Now()
		return answered() < ask.DefaultDeadline
	})
	t.Logf("fails as expected: with a round trip of %v, the first ask took %v and a later one %v", trip, first, time.Since(began))
}
