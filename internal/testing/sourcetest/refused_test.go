package sourcetest

import (
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/sender"
)

func TestRefusedRecordsHoldUpNoNewOnes(t *testing.T) {
	t.Parallel()
	boat, shore := start(t), start(t)
	catchUp := func(own, receiver *archive) error {
		s := sender.Sender{Dir: vfs.OS(boat.Folder(0)), Own: own.node, Receiver: receiver.node, Archive: boat.Nodes[0].Archive, Source: "boat", Note: func(string) {}}
		return s.CatchUp(t.Context())
	}
	shore.put(numbered(feature, 0, 40))
	boat.put(strings.ReplaceAll(numbered(feature, 0, 40), "Tern", strings.Repeat("Gull ", 400)))
	check(t, catchUp(boat, shore))

	// A page has no room for 40 of the largest records.
	if err := catchUp(boat.behind(func(body string) bool { return strings.Count(body, `"r`) < 32 }), shore); err != nil {
		t.Errorf("the refused records are not fetched in parts: %v", err)
	}

	// The second record waits for one offer that was cut short.
	for i, calls := range []int{1, 3} {
		boat.put(numbered(feature, 40+i, 41+i))
		for range calls {
			room := 40_000
			t.Log(catchUp(boat, shore.behind(func(body string) bool {
				room -= len(body)
				return room > 0
			})))
		}
		shore.holds("boat", i+1)
	}
}
