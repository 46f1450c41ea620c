package command

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/testing/clustertest"
)

func TestAnInitThatWasCutShortCanBeRunAgain(t *testing.T) {
	t.Parallel()
	node := t.TempDir()
	card := filepath.Join(node, steward.CardFile)
	for _, c := range []struct{ kind, dir, settings, flag string }{
		{"node", node, config.SettingsFile, "--archive=harbor"},
		{"mirror", t.TempDir(), config.MirrorSettingsFile, "--card=" + card},
		{"shelf", t.TempDir(), config.ShelfSettingsFile, "--card=" + card},
	} {
		args, draft := []string{c.kind, "init", "--dir", c.dir, "--addr", c.kind + ".invalid:1", c.flag}, filepath.Join(c.dir, draftFolder)
		clustertest.MustRun(t, args...)
		check(t, os.Mkdir(draft, 0o700))
		check(t, os.Rename(filepath.Join(c.dir, c.settings), filepath.Join(draft, c.settings))) // as before its last step
		clustertest.MustRun(t, args...)
		if isAbsent(filepath.Join(c.dir, c.settings)) || !isAbsent(draft) {
			t.Errorf("the %s's folder is not whole", c.kind)
		}
		wantFailure(t, exitFailure, "never overwritten", args...)
		if c.dir != node {
			wantFailure(t, exitFailure, "needs its own", c.kind, "init", "--dir", node, "--addr", "other.invalid:1", c.flag)
			wantFailure(t, exitFailure, "needs its own", "node", "init", "--dir", c.dir, "--addr", "other.invalid:1", "--archive=cove")
		}
	}
}

func TestNoOtherCommandHasATurnWhileAFolderIsFilled(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "new")
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := fillOnce(dir, "card", func(draft string) error {
		if steward.InTurn(impatient, dir, func() error { return nil }) == nil {
			t.Error("the folder is not locked")
		}
		return os.WriteFile(filepath.Join(draft, "card"), nil, 0o600)
	})
	check(t, err)
}
