package sourcetest

import (
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/sender"
	"tidewater/internal/testing/clustertest"
)

func TestRefusedRecordsHoldUpNoNewOnes(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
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

func TestARefusedRecordOutlastsAnOfferThatIsCutShort(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	shore.put(numbered(feature, 0, 1))
	boat.put(strings.ReplaceAll(numbered(feature, 0, 1), "Tern", "Gull"))
	boat.forward(shore, 1, "was not taken")
	boat.forward(shore.behind(func(body string) bool { return !strings.Contains(body, "Gull") }), 1, "", "--retry-for", "0")
	listed, err := shore.node.List(t.Context(), shore.Nodes[0].Archive, client.Selection{All: true})
	check(t, err)
	_, err = shore.node.Delete(t.Context(), shore.Nodes[0].Archive, []sources.Version{listed.Records[0].Version})
	check(t, err)
	shore.holds(boat.forward(shore, 0, "Forwarded 1 record"), 1)
}

func TestAPlaceForNowOutlastsItsToken(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	boat.put(numbered(feature, 0, 1))
	away := shore.behind(func(string) bool { return false })
	away.node.Token = "an-earlier-token-0123456789"
	boat.forward(away, 1, "", "--from", "now", "--retry-for", "0")
	boat.put(numbered(feature, 1, 3))
	boat.forward(shore, 1, "with another token")
	shore.holds(boat.forward(shore, 0, "An earlier --from now", "--from", "now"), 2)
	if owed, err := sender.Cursors(vfs.OS(boat.Folder(0))); err != nil || len(owed) != 1 {
		t.Errorf("the node keeps its changes for %v: %v", owed, err)
	}
}

func TestAPlaceForNowIsVoidOnceItsArchiveWasForwardedTo(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	boat.put(numbered(feature, 0, 1))
	boat.forward(shore, 0, "Forwarded 1 record")
	away := shore.behind(func(string) bool { return false })
	away.node.Token = "a-mistyped-token-0123456789"
	boat.forward(away, 1, "", "--from", "now", "--retry-for", "0")
	boat.put(numbered(feature, 1, 3))
	boat.forward(shore, 0, "Forwarded 2 records")
	boat.put(numbered(feature, 3, 4))
	boat.forward(away, 1, "", "--from", "now", "--retry-for", "0")
	boat.put(numbered(feature, 4, 5))
	shore.holds(boat.forward(shore, 0, "Forwarded 1 record", "--from", "now"), 4)
}
