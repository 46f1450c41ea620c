package clustertest

import (
	"bytes"
	"errors"
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// build leaves the program in Go's build cache, so test packages share one
// link step and have nothing to remove.
var build = sync.OnceValues(func() (string, error) {
	if err := dependOnSources(); err != nil {
		return "", err
	}
	var complaints bytes.Buffer
	cmd := exec.Command("go", "run", "-exec", "echo", "tidewater/cmd/tidewater")
	cmd.Stderr = &complaints
	// The first run fills the cache from a temporary folder, and the second names the cached file.
	if err := cmd.Run(); err != nil {
		return "", errors.Join(err, errors.New(complaints.String()))
	}
	path, err := exec.Command(cmd.Path, cmd.Args[1:]...).Output()
	return strings.TrimSpace(string(path)), err
})

// dependOnSources lists the program's folders. `go test` sees that, and so does
// not reuse a cached result after a change to code that the test does not import.
func dependOnSources() error {
	mod, err := exec.Command("go", "env", "GOMOD").Output()
	for _, dir := range []string{"cmd", "internal"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(filepath.Dir(string(mod)), dir),
			func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}

// Binary returns the path of the tidewater program, built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	needsProcesses(t, "the program's file")
	path, err := build()
	if err != nil {
		t.Fatalf("build tidewater: %v", err)
	}
	return path
}

// Result is the outcome of one command.
type Result struct {
	Stdout, Stderr string
	Code           int
}

// stateVariable names the folder in which imports keep their notes, and a sync saves what it deletes.
const stateVariable = "XDG_STATE_HOME"

// Command is one run of the tidewater program.
type Command struct {
	Args []string
	// Dir is its working folder, if that is not the test's. State is its stateVariable.
	Dir, State string
	// Merged adds its standard error to Result.Stdout.
	Merged bool
}

// Run runs the command to its end.
func (c Command) Run(t testing.TB) Result {
	t.Helper()
	if linked != nil {
		return c.runLinked(t)
	}
	var stdout, stderr strings.Builder
	cmd := exec.Command(Binary(t), c.Args...)
	if cmd.Stdout, cmd.Stderr = &stdout, &stderr; c.Merged {
		cmd.Stderr = &stdout
	}
	cmd.Dir, cmd.Env = c.Dir, append(cmd.Environ(), stateVariable+"="+c.State)
	if err := cmd.Run(); cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// Run runs the tidewater program to its end, as a user who has never run it before.
func Run(t testing.TB, args ...string) Result {
	t.Helper()
	return Command{Args: args, State: t.TempDir()}.Run(t)
}

// MustRun is Run for a command that must succeed, and returns its output.
func MustRun(t testing.TB, args ...string) string {
	t.Helper()
	r := Run(t, args...)
	if r.Code != 0 {
		t.Fatalf("tidewater %s: exit code %d\n%s%s", strings.Join(args, " "), r.Code, r.Stdout, r.Stderr)
	}
	return r.Stdout
}

// WantFailure is Run for a command that must end with an exit code and a complaint.
func WantFailure(t *testing.T, code int, text string, args ...string) {
	t.Helper()
	if r := Run(t, args...); r.Code != code || !strings.Contains(r.Stderr, text) {
		t.Errorf("tidewater %s: got %+v, want code %d and %q", strings.Join(args, " "), r, code, text)
	}
}
