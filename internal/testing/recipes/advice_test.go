package recipes

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/testing/clustertest"
)

func TestAnExportOfAMirrorsFolderHasTheCredit(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.quiet()
	a.Stop(a.mirror)
	out := filepath.Join(t.TempDir(), "all.ndjson")
	a.run(exitPartial, "export", "--dir", a.Folder(a.mirror), "-o", out)
	if receipt, err := os.ReadFile(out + ".receipt"); !strings.Contains(string(receipt), credit) {
		t.Errorf("the receipt is %s: %v", receipt, err)
	}
}

func TestAPairedNodeWithNoLeaseDoesNotAdviseVouch(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.quiet()
	a.Kill(1)
	a.Kill(2)
	a.awaitStatus("witnesses for 10 s")
	if err := (client.Client{URL: a.node.URL}).Ready(t.Context()); err == nil || strings.Contains(err.Error(), "vouch") {
		t.Errorf("the node says: %v", err)
	}
}
