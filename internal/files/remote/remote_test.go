package remote

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/vfs"

	"github.com/tidwall/gjson"
)

func fetched(t *testing.T, serve http.HandlerFunc) (text string, got Fetched, _ error) {
	server := httptest.NewServer(serve)
	defer server.Close()
	file, err := vfs.ScratchFileIn(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	got, err = Web(t.Context(), file, server.URL+"/first?key=secret")
	content, _ := io.ReadAll(file.Reader())
	return string(content), got, err
}

func page(id, link string) string {
	return fmt.Sprintf(`{"type":"FeatureCollection","features":[{"id":%q}],"links":[{"rel":"next",%s}]}`, id, link)
}

func TestPagesAreFollowedAsTheirLinksSayAndTriedAgain(t *testing.T) {
	var tries atomic.Int32
	text, all, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		asked := r.Method + string(body) + r.Header.Get("Place")
		switch r.URL.Path {
		case "/first":
			fmt.Fprint(w, page(asked, `"href":"second","method":"POST","body":{"a":1,"page":2}`))
		case "/second":
			fmt.Fprint(w, page(asked, `"href":"third","method":"POST","merge":true,"body":{"page":3},"headers":{"Place":"x"}`))
		default:
			if tries.Add(1) == 1 {
				w.Header().Set("Content-Length", "9000")
				asked += strings.Repeat("cut", 100)
			}
			fmt.Fprint(w, page(asked, `"href":null`))
		}
	})
	const want = `["GET","POST{\"a\":1,\"page\":2}","POST{\"a\":1,\"page\":3}x"]`
	if got := gjson.Get(text, "..#.features.0.id").Raw; got != want || all.Pages != 3 || err != nil || strings.Contains(text, "cut") {
		t.Errorf("got %s, %v, %v", text, all, err)
	}
}

func TestAnAnswerThatDoesNotEndCleanlyIsAnError(t *testing.T) {
	for want, second := range map[string]http.HandlerFunc{
		"404":           http.NotFound,
		"without end":   func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page("b", `"href":"second"`)) },
		"no whole list": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"error":"expired"}`) },
		"a web page":    func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>Sign in") },
		"neither a GET": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page("b", `"href":"c","method":"DELETE"`)) },
	} {
		_, _, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/first" {
				fmt.Fprint(w, page("a", `"href":"second?key=secret"`))
			} else {
				second(w, r)
			}
		})
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	text, _, err := fetched(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Transfer-Encoding", "identity")
		fmt.Fprint(w, "id\n1\n")
	})
	if text != "id\n1\n" || err != nil {
		t.Errorf("a reply that ends with its connection gave %q, %v", text, err)
	}
}

// Neither of these sends anything.
func TestAServerCannotLeadADownloadElsewhere(t *testing.T) {
	r := request{url: &url.URL{Scheme: "https", Host: "one.invalid"}}
	if _, err := r.next(gjson.Parse(page("a", `"href":"https://other.invalid/2"`)), ""); err == nil {
		t.Error("a link to another server was taken")
	}
	if next, err := r.next(gjson.Parse(page("a", `"href":"http://one.invalid/2"`)), ""); err != nil || next.url.Scheme != "https" {
		t.Errorf("a link without TLS gave %v, %v", next, err)
	}
	for _, private := range []string{"127.0.0.1:1", "10.1.2.3:1", "[::ffff:192.168.0.1]:1", "[fe80::1]:1", "100.64.0.1:1"} {
		var f fence
		f.reached(private)
		before := f.allow("", private, nil)
		if f.reached("192.0.2.1:1"); before != nil || f.allow("", private, nil) == nil || f.allow("", "192.0.2.2:1", nil) != nil {
			t.Errorf("%s is fenced wrongly", private)
		}
	}
}

func TestACommandMustEndWell(t *testing.T) {
	if err := Command(t.Context(), io.Discard, t.TempDir(), []string{"sh", "-c", "echo id; echo lost it >&2; exit 3"}); err == nil || !strings.Contains(err.Error(), "lost it") {
		t.Errorf("got %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := Command(ctx, io.Discard, t.TempDir(), []string{"sh", "-c", "sleep 60 | cat"}); err == nil {
		t.Error("a command that was ended counts as whole")
	}
}
