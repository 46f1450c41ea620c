package command

import (
	"bufio"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func TestDemoLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			demo := exec.CommandContext(t.Context(), clustertest.Binary(t), "demo", "--nodes", "3", "--records", "10000")
			var complaints, shown strings.Builder
			demo.Stderr = &complaints
			out, err := demo.StdoutPipe()
			check(t, err)
			check(t, demo.Start())
			for lines := bufio.NewScanner(out); !strings.Contains(shown.String(), "Ctrl-C") && lines.Scan(); {
				shown.WriteString(lines.Text() + "\n")
			}
			found := regexp.MustCompile(`(?s)Records: [1-9].*eligible.*folders are in ([^\n]+)`).FindStringSubmatch(shown.String())
			if found == nil {
				_ = demo.Process.Kill()
				t.Fatalf("%v\n%s%s", demo.Wait(), &shown, &complaints)
			}
			c, err := cluster.Load(found[1])
			check(t, err)
			pid := runningIn(t, c.NodeDir(c.Nodes[0]))

			check(t, demo.Process.Signal(signal))
			if err := demo.Wait(); signal == syscall.SIGINT && err != nil {
				t.Errorf("%v\n%s", err, &complaints)
			}
			clustertest.Eventually(t, "the folder and the nodes are gone", func() bool {
				_, err := os.Stat(c.Dir)
				state, _ := exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(pid)).Output()
				return errors.Is(err, fs.ErrNotExist) && (len(state) == 0 || state[0] == 'Z')
			})
		})
	}
}
