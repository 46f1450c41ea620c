package guidetest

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

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// runGuide runs the commands of a page of the docs, with only its ports changed, and the longest deadline for its reads.
// Pairs of old and new text spell out the defaults, which name a port.
func runGuide(t *testing.T, page string, defaults ...string) (dir, printed string) {
	t.Helper()
	return runScript(t, strings.NewReplacer(defaults...).Replace(strings.Join(commandsOf(t, page, ""), "")))
}

// commandsOf returns the blocks of commands of a page of the docs, from a heading on.
func commandsOf(t *testing.T, page, heading string) (blocks []string) {
	t.Helper()
	guide, err := os.ReadFile("../../../docs/" + page)
	clustertest.Check(t, err)
	_, text, _ := strings.Cut(string(guide), heading)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(text, -1) {
		blocks = append(blocks, block[1])
	}
	return blocks
}

func runScript(t *testing.T, script string) (dir, printed string) {
	t.Helper()
	script = regexp.MustCompile(`tidewater (search|count)\b`).ReplaceAllString(script, "$0 "+clustertest.PatientFlag)
	programs := filepath.Dir(clustertest.Binary(t)) // before the guide's time runs
	ports, err := cluster.ReservePorts(10, 0)
	clustertest.Check(t, err)
	defer ports.Release()
	script = regexp.MustCompile(`\b770\d\b`).ReplaceAllStringFunc(script, func(text string) string {
		port, _ := strconv.Atoi(text)
		return strconv.Itoa(ports.Base + port - config.DefaultPort)
	})

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-exc", script)
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "PATH="+programs+":"+os.Getenv("PATH"))
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err := shell.CombinedOutput()
	if err != nil {
		if shell.Process != nil {
			_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
		}
		t.Fatalf("%v\n%s", err, output)
	}
	return shell.Dir, string(output)
}

func TestGettingStarted(t *testing.T) {
	t.Parallel()
	const url = " --url http://127.0.0.1:7700"
	dir, output := runGuide(t, "getting-started.md",
		"tidewater status", "tidewater status"+url, "tidewater search", "tidewater search"+url,
		"tidewater import", "tidewater import"+url, "tidewater export", "tidewater export"+url,
		"init --dir harbor --archive harbor", "init --dir harbor --archive harbor --listen 127.0.0.1:7700")
	for _, want := range []string{"is not a latitude", "Loaded 4 records into harbor", "Records: 2.\nComplete", "Exported 2 records"} {
		if !strings.Contains(output, want) {
			t.Errorf("no %q in:\n%s", want, output)
		}
	}
	if table, err := os.ReadFile(dir + "/erosion.csv"); err != nil || !strings.Contains(string(table), "2024-03-14T13:30:00Z") {
		t.Errorf("%v\n%s", err, table)
	}
}
