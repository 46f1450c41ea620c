package bug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAFatalPanicEndsTheProcessThoughItsCallerContainsPanics(t *testing.T) {
	const child = "TIDEWATER_TEST_PANICS"
	if os.Getenv(child) != "" {
		var err error
		defer Contain(&err)
		defer Fatal()
		panic("half written")
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$") //nolint:gosec // this test's own program
	cmd.Env = append(os.Environ(), child+"=1")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), ErrPanic.Error()+": half written") {
		t.Errorf("%v\n%s", err, out)
	}
}
