package command

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
)

func TestRootIsRefusedInEachKindOfFolderThatAnotherUserHasMade(t *testing.T) {
	really := isRoot
	defer func() { isRoot = really }()
	isRoot = func() bool { return true }
	for _, key := range []string{config.KeyFile, config.MirrorKeyFile, config.ShelfKeyFile, steward.KeyFile} {
		dir := t.TempDir()
		if check(t, os.WriteFile(filepath.Join(dir, key), nil, 0o600)); really() {
			check(t, os.Chown(filepath.Join(dir, key), 4321, 4321))
		}
		for _, name := range []string{"serve", "forward", "steward admit", "mirror card", "backup"} {
			cmd, _, err := newRootCommand().Find(strings.Fields(name))
			check(t, err)
			check(t, cmd.ParseFlags([]string{"--dir", dir}))
			if err := refuseRootFor(cmd); (err == nil) != (name == "backup") {
				t.Errorf("%s beside %s: %v", name, key, err)
			}
		}
	}
}
