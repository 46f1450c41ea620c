package sourcetest

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestASyncThatSpansARestartUndoesNoNewerImport(t *testing.T) {
	t.Parallel()
	a := start(t)
	older := numbered(feature, 0, 9)
	a.load(0, "", "--source", "log", a.file("log", older))
	slow, said := filepath.Join(a.dir, "slow"), make(chan string, 1)
	check(t, syscall.Mkfifo(slow, 0o600))
	go func() {
		_, out := a.run("import", "--source", "log", "--sync", "--whole", slow)
		said <- out
	}()
	pipe, err := os.OpenFile(slow, os.O_WRONLY, 0) // which waits until the sync has begun
	check(t, err)
	defer pipe.Close()
	a.put(strings.ReplaceAll(numbered(feature, 0, 10), `"Tern"`, `"Gull","tidewater:source":"log"`))
	a.Stop(0)
	a.Up()
	_, err = io.WriteString(pipe, older)
	check(t, err)
	check(t, pipe.Close())
	out := <-said
	if held := a.records("log"); !strings.Contains(out, "sync it again") || len(held) != 10 || held["r0"].Get("properties.title").Str != "Gull" {
		t.Errorf("%d records are left, such as %s:\n%s", len(held), held["r0"], out)
	}
	a.load(0, "9 replaced, 0 unchanged, 1 deleted", "--source", "log", "--sync", "--whole", a.file("log", older))
}
