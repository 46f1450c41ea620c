package driver

import (
	"fmt"
	"testing"
)

func TestBytesByPurposeLeaveOutProcessesThatRestartedOrWereSilent(t *testing.T) {
	reading := func(n int) Sent {
		var metrics string
		for purpose, size := range map[string]int{"ask": 200, "ask_reply": 1000, "release": 50, "addendum": 700, "addendum_reply": 100} {
			metrics += fmt.Sprintf("tidewater_link_sent_messages_total{purpose=%q} %d\ntidewater_link_sent_bytes_total{purpose=%[1]q} %[3]d\n", purpose, n, n*size)
		}
		return parseSent("tidewater_link_lost_total 9\n" + metrics)
	}
	searches, rest := sentBetween(
		map[string]Sent{"a": reading(10), "b": reading(1), "restarted": reading(50), "stopped": reading(50), "late": parseSent("")},
		map[string]Sent{"a": reading(12), "b": reading(2), "restarted": reading(7), "stopped": parseSent(""), "late": reading(50)},
	).Split()
	const want = "3.8 KB; by purpose, with messages: ask_reply 3.00 (3.0), ask 0.60 (3.0), release 0.15 (3.0)"
	if searches.String() != want || searches.requests() != 3 || len(rest) != 2 || rest["addendum"].Bytes != 2100 {
		t.Errorf("%v\n%v", searches, rest)
	}
}
