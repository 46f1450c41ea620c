package findtest

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/command"
	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m, command.Run) }

func writeFile[T string | []byte](t *testing.T, path string, content T) string {
	clustertest.Check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	clustertest.Check(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// importAt runs an import that must end with an exit code, and returns all that it printed.
func importAt(t *testing.T, n cluster.Node, code int, args ...string) string {
	t.Helper()
	r := clustertest.Command{Args: append([]string{"import", "--url", n.URL, "--token", n.Token}, args...), Merged: true}.Run(t)
	if r.Code != code {
		t.Fatalf("import %v ended with %d: %s", args, r.Code, r.Stdout)
	}
	return r.Stdout
}

func call(t *testing.T, status int, method, url, token, body string) string {
	t.Helper()
	got, reply := clustertest.Request(t, method, url, token, body)
	if got != status {
		t.Fatalf("%s %s gave %d, want %d: %.300q", method, url, got, status, reply)
	}
	return reply
}

func get(t *testing.T, url, token string) gjson.Result {
	t.Helper()
	return gjson.Parse(call(t, http.StatusOK, http.MethodGet, url, token, ""))
}

func wantText(t *testing.T, got string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(got, want) {
			t.Fatalf("%q is not in %.2000s", want, got)
		}
	}
}
