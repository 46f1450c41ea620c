package api

import (
	"bufio"
	"strings"
	"testing"
	"time"
)

func TestALongPipelineIsNotAsOldAsItsFirstRequest(t *testing.T) {
	for _, secure := range []bool{false, true} {
		f := start(t)
		dial := corkedDialer(t, f.handler(), secure)
		conn, line := dial()
		replies, rest := bufio.NewReader(conn), ""
		// Each request is sent with the start of the next.
		send := func(next string) int {
			f.transmit(conn, rest+next[:50])
			line.sendAllBut(0)
			if rest, next = next[50:], rest; next == "" {
				return 200
			}
			return statusFrom(t, replies)
		}
		filler := wholeRequest(bulk, titled(2, strings.Repeat("calm ", 400)))
		send(filler)
		send(filler)
		other, _ := dial()
		f.transmit(other, wholeRequest(bulk, titled(1, "older")))
		f.status(other)
		time.Sleep(2 * glance)
		for range 3 * secureAhead / len(filler) {
			send(filler)
		}
		send(wholeRequest(bulk, titled(1, "newer")))
		if status := send(filler); status != 200 {
			t.Errorf("secure is %v, and a write that was sent long after another got %d", secure, status)
		}
	}
}

func TestBytesThatTheKernelLackedAtOneReadCameAfterIt(t *testing.T) {
	var in inbound
	began := time.Now()
	for read, after := range []bool{false, false, false, true, true} {
		a := in.dateLocked(func() socketState { return socketState{bytes: uint64(100*read + 250)} }, 100, time.Time{})
		if a.earliest.Before(began) == after {
			t.Errorf("read %d is dated from %v, and the first was at %v", read, a.earliest, began)
		}
	}
}
