package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/cluster"
	"tidewater/internal/cluster/clustertest"
	"tidewater/internal/config"
)

// TestJoiningGuide runs the commands of the guide, with only its ports changed.
func TestJoiningGuide(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/joining.md")
	check(t, err)
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script += string(block[1])
	}
	script = strings.NewReplacer( // spell out the defaults
		"status;", "status --url http://127.0.0.1:7700;",
		"search erosion", "search erosion --url http://127.0.0.1:7700",
		"--archive harbor", "--archive harbor --listen 127.0.0.1:7700",
	).Replace(script)
	ports, err := cluster.ReservePorts(10, 0)
	check(t, err)
	defer ports.Release()
	script = regexp.MustCompile(`\b770\d\b`).ReplaceAllStringFunc(script, func(text string) string {
		port, _ := strconv.Atoi(text)
		return strconv.Itoa(ports.Base + port - config.DefaultPort)
	})

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-exc", script)
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(clustertest.Binary(t))+":"+os.Getenv("PATH"))
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err := shell.CombinedOutput()
	if err != nil {
		if shell.Process != nil {
			_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
		}
		t.Fatalf("%v\n%s", err, output)
	}
	for _, want := range []string{"Fresh erosion at the bluff", "Roster 4 is settled"} {
		if !strings.Contains(string(output), want) {
			t.Errorf("no %q in:\n%s", want, output)
		}
	}
	again := clustertest.Run(t, "steward", "admit", "--dir", shell.Dir+"/steward", shell.Dir+"/crew/card.json")
	if again.Code != exitFailure || !strings.Contains(again.Stderr, "cannot come back") {
		t.Errorf("admitting a removed key: %+v", again)
	}
}
