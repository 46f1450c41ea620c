package command

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// folderWith returns a new folder with some of another's files.
func folderWith(t *testing.T, from string, names ...string) string {
	t.Helper()
	dir := t.TempDir()
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(from, name))
		check(t, err)
		check(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return dir
}

func TestABackupGivesANewFolderItsPapers(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	dir, vault := c.Folder(0), t.TempDir()
	newLedger(t, c.Nodes[0]).write("r", 1)
	want, err := config.LoadSettings(dir)
	check(t, err)
	want.Contact = "a password in the settings"
	check(t, config.SaveSettings(dir, want))
	clustertest.MustRun(t, "backup", "--dir", dir, "--into", vault)
	if paths := filesWith(t, vault, want.Contact); len(paths) > 0 {
		t.Errorf("the settings can be read in %v", paths)
	}

	bare, stale := folderWith(t, dir, config.KeyFile), folderWith(t, dir, config.KeyFile, config.RosterFile)
	check(t, config.SaveSettings(stale, config.Settings{Archive: want.Archive, Listen: ":1", PeerListen: ":2", Pledge: want.Pledge}))
	for folder, listen := range map[string]string{bare: want.Listen, stale: ":1"} {
		said := clustertest.MustRun(t, "restore", "--dir", folder, "--from", vault)
		got, err := config.LoadSettings(folder)
		if err != nil || (got.MirrorKey == want.MirrorKey) != (folder == bare) || got.Listen != listen || isAbsent(filepath.Join(folder, config.RosterFile)) {
			t.Errorf("the restored settings are %+v: %v", got, err)
		}
		if folder == stale && !strings.Contains(said, want.MirrorKey.String()) { // which may have been dropped since
			t.Errorf("it does not name the backup's mirror: %s", said)
		}
	}
	stranger := folderWith(t, newOutsider(t, want.Archive).dir, config.KeyFile)
	wantFailure(t, exitFailure, "no backup that was made under", "restore", "--dir", stranger, "--from", vault)
}

func TestAKeyThatCannotBeReadStopsNoBackup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	dir, vault := c.Folder(0), t.TempDir()
	newLedger(t, c.Nodes[0]).write("r", 1)
	c.Stop(0)
	rebuilt := folderWith(t, dir, config.KeyFile, config.RosterFile, config.SettingsFile)
	check(t, os.WriteFile(config.KeyPath(dir), []byte("damaged"), 0o600))
	if said := clustertest.MustRun(t, "backup", "--dir", dir, "--into", vault); !strings.Contains(said, "lack the settings") {
		t.Errorf("it says %q", said)
	}
	clustertest.MustRun(t, "restore", "--dir", rebuilt, "--from", vault)
}
