package command

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestReplacingAFileKeepsItsLinksAndItsMode(t *testing.T) {
	dir := t.TempDir()
	file, link := filepath.Join(dir, "file"), filepath.Join(dir, "link")
	check(t, os.Symlink("file", link))
	for _, mode := range []os.FileMode{0, 0o600, 0o664} { // at first the link leads nowhere
		if mode != 0 {
			check(t, os.Chmod(file, mode))
		}
		check(t, replaceFile(link, func(w io.Writer) error { _, err := io.WriteString(w, mode.String()); return err }))
		text, err := os.ReadFile(file)
		check(t, err)
		info, err := os.Stat(file)
		check(t, err)
		if target, _ := os.Readlink(link); target != "file" || string(text) != mode.String() || mode != 0 && info.Mode() != mode {
			t.Errorf("%v: the link leads to %q, and the file has %q and %v", mode, target, text, info.Mode())
		}
	}
}

func TestAWordToLeaveOutIsNoOutputFile(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{{"spill", "-oil"}, {"spill", "-oil", "-o", "a.csv"}, {"-o", "a.csv", "-o.k."}} {
		if r := clustertest.Run(t, append([]string{"export"}, args...)...); r.Code != exitUsage || !strings.Contains(r.Stderr, "NOT") {
			t.Errorf("%v: %+v", args, r)
		}
	}
}

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	readOnly, err := os.Open(os.DevNull)
	check(t, err)
	defer readOnly.Close()
	for _, command := range [][]string{{"search", "--json"}, {"search"}, {"count"}} {
		cmd := exec.Command(clustertest.Binary(t), append(command, "--url", c.Nodes[0].URL)...)
		cmd.Stdout = readOnly
		if exit, ok := errors.AsType[*exec.ExitError](cmd.Run()); !ok || exit.ExitCode() != exitFailure {
			t.Errorf("%v: %v", command, cmd.ProcessState)
		}
	}
}
