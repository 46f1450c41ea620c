package importer

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestKnownNoteThatIsLostWithTheTokenAndThePathOfAFolder(t *testing.T) {
	folder, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(folder, link); err != nil {
		t.Fatal(err)
	}
	keys := func(token, dir string) []string {
		p := plan{to: &Uploader{Archive: "a"}}
		p.to.Node.Token, p.load = token, &Load{Followed: true, BackupDir: dir}
		return p.departedKeys()
	}
	if slices.ContainsFunc(keys("new", link), func(key string) bool { return slices.Contains(keys("old", folder), key) }) {
		t.Error("this known bug no longer shows: make it an ordinary test")
	}
}
