package command

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

// It is not parallel, since it changes the process's standard output.
func TestAnExportDoesNotReplaceTheFileBehindStandardOutput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "all.ndjson")
	check(t, os.WriteFile(path, []byte("earlier\n"), 0o600))
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	check(t, err)
	defer f.Close()
	stdout := os.Stdout
	os.Stdout = f
	err = replaceFile(path, func(io.Writer) error { return nil })
	os.Stdout = stdout
	if held, _ := os.ReadFile(path); err == nil || string(held) != "earlier\n" {
		t.Errorf("the file holds %q, after %v", held, err)
	}
}
