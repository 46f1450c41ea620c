package command

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/node/config"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/testing/clustertest"
)

func TestANodeRefusesAStepBeforeTheLastHasSettled(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	c.Settle()
	c.Pause(1)
	c.Pause(2)
	// A steward who wrongly notes the first step as settled can sign a second.
	clustertest.MustRun(t, "steward", "reset-witnesses", "--dir", c.Dir, "a0001")
	path := filepath.Join(c.Dir, config.RosterFile)
	file, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, fmt.Appendf(file, "Roster 2 is settled.\n"), 0o600))
	clustertest.MustRun(t, "steward", "reset-witnesses", "--dir", c.Dir, "a0002")

	submit := []string{"steward", "submit", "--dir", c.Dir, "--url", c.Nodes[0].URL}
	wantFailure(t, exitFailure, "roster 2 is not yet known", submit...)
	c.Resume(1)
	c.Resume(2)
	clustertest.Eventually(t, "both steps are taken", func() bool { return clustertest.Run(t, submit...).Code == 0 })
}

func TestANodeRemovedWhileDownLearnsOfIt(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 3)
	c.Settle()
	c.Stop(2)
	clustertest.MustRun(t, "steward", "remove", "--dir", c.Dir, "a0002", "--url", c.Nodes[0].URL)
	c.Launch(2)
	node := client.Client{URL: c.Nodes[2].URL}
	clustertest.Eventually(t, "it says that it was removed", func() bool {
		err := node.Ready(t.Context())
		return err != nil && strings.Contains(err.Error(), "a steward has removed")
	})
	if page := clustertest.TextAt(node.URL + "/search"); gjson.Get(page, "coverage.missing.#").Int() != 3 {
		t.Errorf("its refusal does not name every archive as missing: %s", page)
	}
	c.Stop(2)
	wantFailure(t, exitFailure, "a steward has removed", "serve", "--dir", c.Folder(2))
}

func TestTheVersionOfAnArchiveDoesNotFallWithItsNewKey(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	c.Settle()
	version := func() uint64 {
		reply, err := http.Get(c.Nodes[0].URL + "/network")
		check(t, err)
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		check(t, err)
		return gjson.GetBytes(body, `members.#(archive=="a0002").manifest_version`).Uint()
	}
	clustertest.Eventually(t, "it has a version", func() bool { return version() > 0 })
	c.Stop(2)
	before, folder := version(), filepath.Join(t.TempDir(), "anew")
	clustertest.MustRun(t, "steward", "remove", "--dir", c.Dir, "a0002", "--url", c.Nodes[0].URL)
	clustertest.MustRun(t, "node", "init", "--dir", folder, "--archive", "a0002", "--addr", c.Nodes[2].PeerAddr,
		"--peer-listen", c.Nodes[2].PeerAddr, "--listen", strings.TrimPrefix(c.Nodes[2].URL, "http://"))
	clustertest.MustRun(t, "steward", "admit", "--dir", c.Dir, filepath.Join(folder, "card.json"), "--url", c.Nodes[0].URL)
	copyRoster(t, c.Dir, folder)
	serveFolder(t, folder)
	clustertest.Eventually(t, "the new key has a version", func() bool { return version() > 0 })
	if after := version(); after>>manifest.VersionBits != 1 || after < before {
		t.Errorf("the version went from %d to %d", before, after)
	}
}
