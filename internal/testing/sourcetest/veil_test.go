package sourcetest

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAPurgeErasesTheNameOfAHiddenSourceAndKeepsItsGuard(t *testing.T) {
	t.Parallel()
	const source = "statement-of-jane-roe"
	a := start(t)
	a.loadAs(source, 0, "", nestsFrom(7))
	a.hide(source + "7")
	a.expect(0, "", "delete", "--source", source)
	clustertest.MustRun(t, "purge", "--dir", a.Folder(0))
	a.Stop(0)
	check(t, filepath.WalkDir(filepath.Join(a.Folder(0), config.DataDir), func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(source)) {
			t.Errorf("%s has the name", path)
		}
		return err
	}))
	a.Up()
	a.loadAs(source, 0, "Held back 1 new row", "date,title\n2025,turtle\n")
	a.publish(source, "are not held back", "--new-rows", "public")
	a.publish(source, "are held back", "--new-rows", "held")
}
