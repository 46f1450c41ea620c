package command

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestUnfitSettingsWithAnotherMirrorDoNotEndANode(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	path := filepath.Join(c.Folder(0), config.SettingsFile)
	settings, err := os.ReadFile(path)
	check(t, err)
	settings = regexp.MustCompile(`(?m)^(mirror|mirror_key|base_url|public) = .*$`).ReplaceAll(settings, nil)
	check(t, os.WriteFile(path, append([]byte("base_url = \"https://example.org\"\n"), settings...), 0o600))
	check(t, syscall.Kill(runningIn(t, c.Folder(0)), syscall.SIGHUP))
	clustertest.Eventually(t, "the log names the unfit setting", func() bool {
		log, _ := os.ReadFile(filepath.Join(c.Folder(0), config.LogFile))
		return strings.Contains(string(log), "base_url")
	})
	check(t, newLedger(t, c.Nodes[0]).tryWrite("later", 1))
}
