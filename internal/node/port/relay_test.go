package port

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/memory"
)

func TestARelayLetsTheFormerHandlerFinishOrCutsItOff(t *testing.T) {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var relay Relay
	began := make(chan struct{}, 1)
	named := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			began <- struct{}{}
			_, _ = io.Copy(io.Discard, r.Body)
			_, _ = io.WriteString(w, name)
		}
	}
	relay.Swap(named("first"))
	srv := NewServer(&relay, memory.NewBudget(1<<20), slog.New(slog.DiscardHandler))
	defer srv.Close()
	go func() { _ = srv.Serve(l) }()
	// post returns once a handler has the request.
	post := func(body io.Reader) <-chan string {
		text := make(chan string, 1)
		go func() {
			defer close(text)
			if reply, err := http.Post("http://"+l.Addr().String(), "text/plain", body); err == nil {
				defer reply.Body.Close()
				name, _ := io.ReadAll(reply.Body)
				text <- string(name)
			}
		}()
		<-began
		return text
	}

	upload, rest := io.Pipe()
	slow := post(upload)
	awaitFirst := relay.Swap(named("second"))
	if got := <-post(strings.NewReader("")); got != "second" {
		t.Errorf("after the swap, the reply is %q", got)
	}
	_ = rest.Close()
	if awaitFirst(time.Hour); <-slow != "first" {
		t.Error("the request in progress was not finished")
	}

	upload, rest = io.Pipe()
	stalled := post(upload)
	relay.Swap(named("third"))(time.Millisecond)
	if _ = rest.Close(); <-stalled != "" {
		t.Error("the stalled request was not cut off")
	}
}
