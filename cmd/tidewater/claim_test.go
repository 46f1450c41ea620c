package main

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"tidewater/internal/cluster/clustertest"
)

func TestACommandWaitsForTheNodeThatIsEnding(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	cmd := exec.Command(clustertest.Binary(t), "accept-loss", "--dir", c.Folder(0))
	stderr, err := cmd.StderrPipe()
	check(t, err)
	check(t, cmd.Start())
	if line, _ := bufio.NewReader(stderr).ReadString('\n'); !strings.HasPrefix(line, "Waiting") {
		t.Errorf("said %q", line)
	}
	c.Kill(0)
	check(t, cmd.Wait())
}
