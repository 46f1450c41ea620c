package api

import (
	"bufio"
	"strings"
	"testing"
	"time"

	"tidewater/internal/node/writeorder"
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
		time.Sleep(2 * writeorder.Glance)
		for range (256 << 10) / len(filler) { // three times what the server may have read ahead
			send(filler)
		}
		send(wholeRequest(bulk, titled(1, "newer")))
		if status := send(filler); status != 200 {
			t.Errorf("secure is %v, and a write that was sent long after another got %d", secure, status)
		}
	}
}
