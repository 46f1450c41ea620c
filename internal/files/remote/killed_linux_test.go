package remote

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"
)

// The test runs itself in the place of a node. The command inherits a pipe as file 3, which ends once nothing of it runs.
func TestACommandAndItsChildrenEndWithAProcessThatIsKilled(t *testing.T) {
	const asNode = "TIDEWATER_TEST_AS_NODE"
	// The script first waits until its group has a second child of the node, which is the guard.
	const script = `for try in $(seq 100); do [ "$(cat /proc/[0-9]*/stat | grep -c ") . $PPID $$ ")" -ge 2 ] && break; sleep 0.1; done
		(echo started >&3; sleep 20; echo outlived >&3) | cat`
	if os.Getenv(asNode) != "" {
		t.Fatal(Command(t.Context(), io.Discard, ".", []string{"sh", "-c", script}))
	}
	said, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer said.Close()
	node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env, node.ExtraFiles = append(os.Environ(), asNode+"=1"), []*os.File{pipe}
	if err := errors.Join(node.Start(), pipe.Close()); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewReader(said)
	_, err = lines.ReadString('\n')
	if err := errors.Join(err, node.Process.Kill()); err != nil {
		t.Error(err)
	}
	_ = node.Wait()
	if rest, err := io.ReadAll(lines); len(rest) > 0 || err != nil {
		t.Errorf("the command said %q: %v", rest, err)
	}
}
