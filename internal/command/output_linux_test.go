package command

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater/internal/testing/clustertest"
)

func TestAnExportSendsNoEscapesToATerminal(t *testing.T) {
	t.Parallel()
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer screen.Close()
	check(t, unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(screen.Fd()), unix.TIOCGPTN)
	check(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	check(t, err)

	o := ownerOf(t, clustertest.Start(t, 1), 0)
	o.expect(0, "1 added", "import", o.file("log", "id,date,title\n1,2020,a\x1b[2Jb\n"))
	cmd := exec.Command(clustertest.Binary(t), "export", "--url", o.node.URL, "--archive", o.archive, "--format", "csv")
	cmd.Stdout = terminal
	check(t, cmd.Run())
	check(t, terminal.Close())
	if shown, _ := io.ReadAll(screen); !strings.Contains(string(shown), "a [2Jb") { // reading ends with an error, since the terminal is closed
		t.Errorf("%q", shown)
	}
}
