package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sys/unix"

	"tidewater/internal/testing/clustertest"
)

// watchAt runs watch --once at a node that gives one last page, with some records of a and some archive missing.
func watchAt(ctx context.Context, state, command string, out io.Writer, missing string, ids ...string) error {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var features []string
		for _, id := range ids {
			features = append(features, fmt.Sprintf(`{"collection":"a","id":%q}`, id))
		}
		covered := `{"status":"complete"}`
		if missing != "" {
			covered = fmt.Sprintf(`{"status":"partial","missing":[{"archive":%q,"reason":"timeout"}]}`, missing)
		}
		fmt.Fprintf(w, `{"features":[%s],"deleted":[],"cursor":"next","more":false,"coverage":%s}`, strings.Join(features, ","), covered)
	}))
	defer node.Close()
	return inWatch(ctx, out, "--url", node.URL, "--state", state, "--from-start", "--once", "--exec", command)
}

func inWatch(ctx context.Context, out io.Writer, args ...string) error {
	watch := newWatchCommand()
	watch.SetArgs(args)
	watch.SetOut(out)
	watch.SetErr(io.Discard)
	watch.SilenceUsage = true
	return watch.ExecuteContext(ctx)
}

func TestWatchTellsOfARecordThatWentAfterItsCommandFailed(t *testing.T) {
	t.Parallel()
	state := filepath.Join(t.TempDir(), "cursor")
	for _, run := range []struct{ command, missing, ids, want string }{
		{"cat; false", "", "r1 r2 r3", "written r1, written r2, written r3"},
		{"cat", "a", "", ""},
		{"cat", "b", "r1 r4", "written r1, written r4, deleted r2, deleted r3"},
		{"cat", "", "", ""},
	} {
		var out bytes.Buffer
		err := watchAt(t.Context(), state, run.command, &out, run.missing, strings.Fields(run.ids)...)
		var got []string
		for line := range strings.Lines(out.String()) {
			got = append(got, gjson.Get(line, "change").Str+" "+gjson.Get(line, "id").Str)
		}
		if strings.Join(got, ", ") != run.want {
			t.Fatalf("%+v gave %q and %v", run, got, err)
		}
	}
	if saved, _ := os.ReadFile(state); string(saved) != "next\n" {
		t.Errorf("the state is %q", saved)
	}
}

// slowReader takes long over the first bytes.
type slowReader struct{ got []byte }

func (r *slowReader) Write(b []byte) (int, error) {
	if r.got == nil {
		time.Sleep(1500 * time.Millisecond)
	}
	r.got = append(r.got, b...)
	return len(b), nil
}

func TestWatchPassesAllOfACommandsOutputToASlowReader(t *testing.T) {
	t.Parallel()
	var out slowReader
	check(t, watchAt(t.Context(), filepath.Join(t.TempDir(), "cursor"), "head -c 50000 /dev/zero", &out, "", "r1"))
	if len(out.got) != 50000 {
		t.Errorf("%d bytes arrived", len(out.got))
	}
}

func TestACommandThatOutlivesItsWatchHoldsUpTheNext(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	state, gate := filepath.Join(dir, "cursor"), filepath.Join(dir, "gate")
	check(t, unix.Mkfifo(gate, 0o600))
	ctx, interrupt := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- watchAt(ctx, state, "cat '"+gate+"' | cat", io.Discard, "", "r1") }()
	held, err := os.OpenFile(gate, os.O_WRONLY, 0) // which waits for the command
	check(t, err)
	interrupt()
	if <-ended == nil {
		t.Error("an interrupted watch succeeded")
	}
	if err := watchAt(t.Context(), state, "true", io.Discard, "", "r1"); err == nil || !strings.Contains(err.Error(), "still runs") {
		t.Error("beside the earlier command:", err)
	}
	check(t, held.Close())
	clustertest.Eventually(t, "the next watch goes on", func() bool { return watchAt(t.Context(), state, "true", io.Discard, "", "r1") == nil })

	held, err = os.OpenFile(gate, os.O_RDWR, 0)
	check(t, err)
	defer held.Close()
	for range 2 { // what a command that has ended leaves in the background holds nothing up
		check(t, watchAt(t.Context(), state, "{ cat <&4 >/dev/null 2>&1 & } 4<'"+gate+"'", io.Discard, "", "r1"))
	}
}

func TestWatchWithASavedPlaceWaitsForTheNodesPlaces(t *testing.T) {
	t.Parallel()
	state := filepath.Join(t.TempDir(), "cursor")
	for _, saved := range []string{"", "next"} {
		check(t, os.WriteFile(state, []byte(saved), 0o600))
		ctx, stop := context.WithCancel(t.Context())
		var asked atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if asked.Add(1) == 3 {
				stop()
			}
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
		err := inWatch(ctx, io.Discard, "--url", node.URL, "--state", state, "--every", "100ms", "--place", "Bay")
		if node.Close(); errors.Is(err, context.Canceled) != (saved != "") {
			t.Errorf("with the place %q: %v", saved, err)
		}
		stop()
	}
}
