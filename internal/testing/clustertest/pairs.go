package clustertest

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
)

// StartPairs runs four archives with mirrors, and returns when the first, whose settings are adjusted, has paired.
func StartPairs(t *testing.T, adjust func(*config.Settings)) *Cluster {
	c := New(t, cluster.Spec{Nodes: 4, Mirrors: true})
	settings, err := config.LoadSettings(c.Folder(0))
	Check(t, err)
	adjust(&settings)
	Check(t, config.SaveSettings(c.Folder(0), settings))
	roster, err := os.ReadFile(filepath.Join(c.Folder(0), config.RosterFile))
	Check(t, errors.Join(err, os.WriteFile(filepath.Join(c.Folder(c.MirrorOf(0)), config.RosterFile), roster, 0o600)))
	c.Up()
	AwaitStatus(t, c.Nodes[0].MirrorURL, "The node leads a0000")
	return c
}

// AwaitStatus waits until `tidewater status` prints a text.
func AwaitStatus(t *testing.T, url, want string) {
	t.Helper()
	Eventually(t, "status says: "+want, func() bool { return strings.Contains(Run(t, "status", "--url", url).Stdout, want) })
}
