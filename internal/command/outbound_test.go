package command

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/model/schema"
	"tidewater/internal/testing/clustertest"
)

func TestANodeMayHaveNoAddress(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	node, book := filepath.Join(dir, "skiff"), filepath.Join(dir, "steward")
	wantFailure(t, exitUsage, "either --addr, or --outbound-only", "node", "init", "--dir", node, "--archive", "skiff")
	wantFailure(t, exitUsage, "either --addr, or --outbound-only", "node", "init", "--dir", node, "--archive", "skiff", "--outbound-only", "--addr", "127.0.0.1:1")
	clustertest.MustRun(t, "node", "init", "--dir", node, "--archive", "skiff", "--outbound-only")
	clustertest.MustRun(t, "steward", "init", "--dir", book)
	clustertest.MustRun(t, "steward", "found", "--dir", book, "--name", "Bay", filepath.Join(node, "card.json"))
	if out := clustertest.MustRun(t, "steward", "list", "--dir", book); !strings.Contains(out, "outbound-only") {
		t.Errorf("the roster is:\n%s", out)
	}
}

func TestStatusSaysWhatIsRelayedOrSlow(t *testing.T) {
	var out strings.Builder
	printLinks(&out, schema.Network{Archive: "skiff", Members: []schema.Member{
		{Archive: "skiff", Link: "up", Line: schema.Line{OutboundOnly: true, UplinkMbit: 2.5, UplinkUsed: .4}},
		{Archive: "harbor", Link: "up", RoundTripMS: 20},
		{Archive: "dory", Link: "up", RoundTripMS: 640, Line: schema.Line{Relay: "harbor"}},
		{Archive: "pier", Link: "up", RoundTripMS: 20, Line: schema.Line{UplinkMbit: 3, UplinkUsed: .97}},
		{Archive: "hulk", Link: "up", RoundTripMS: 90, Line: schema.Line{Halting: true}},
		{Archive: "wreck", Link: "down", RoundTripMS: 900},
	}})
	const want = `skiff cannot be dialled. It dials the members that can be, and reaches the rest through them.
The uplink of skiff: 2.5 Mbit/s, 40% used.
Relayed: dory (through harbor).
Slow: dory (640 ms), pier (uplink of 3 Mbit/s, 97% used), hulk (often stands still).
`
	if out.String() != want {
		t.Errorf("it says:\n%s", out.String())
	}
}
