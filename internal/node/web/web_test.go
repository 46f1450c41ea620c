package web

import (
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func get(t *testing.T, name string, header http.Header) *httptest.ResponseRecorder {
	t.Helper()
	w := httptest.NewRecorder()
	if err := Serve(w, &http.Request{Header: header}, name); err != nil {
		t.Fatal(err)
	}
	return w
}

func TestThePageIsTheSameCompressedOrNot(t *testing.T) {
	plain, packed := get(t, "", nil), get(t, "", http.Header{"Accept-Encoding": {"br, gzip"}})
	unpacker, err := gzip.NewReader(packed.Body)
	if err != nil {
		t.Fatal(err)
	}
	page, err := io.ReadAll(unpacker)
	if err != nil || string(page) != plain.Body.String() || !strings.HasPrefix(string(page), "<!doctype html>") {
		t.Errorf("the two differ, or are not the page: %.40q, %.40q, %v", page, plain.Body, err)
	}
	if plain.Header().Get("Content-Encoding") != "" || packed.Header().Get("Content-Encoding") != "gzip" {
		t.Errorf("the encodings are wrong: %v, %v", plain.Header(), packed.Header())
	}
	if got := plain.Header().Get("Content-Security-Policy"); !strings.Contains(got, "default-src 'none'") {
		t.Errorf("the policy is %q", got)
	}
}

func TestOnlyAnUnchangedFileIsNotSentAgain(t *testing.T) {
	held := http.Header{"If-None-Match": {get(t, "app.js", nil).Header().Get("ETag")}}
	if w := get(t, "app.js", held); w.Code != http.StatusNotModified || w.Body.Len() > 0 {
		t.Errorf("the same file gives %d and %d bytes", w.Code, w.Body.Len())
	}
	if w := get(t, "app.css", held); w.Code != http.StatusOK {
		t.Errorf("another file gives %d", w.Code)
	}
}

func TestOtherNamesDoNotExist(t *testing.T) {
	for _, name := range []string{"absent.js", "app.js.gz", "../web.go", ".", "/"} {
		w := httptest.NewRecorder()
		if err := Serve(w, &http.Request{}, name); !errors.Is(err, fs.ErrNotExist) || len(w.Header()) > 0 {
			t.Errorf("%q gives %v, %v", name, err, w.Header())
		}
	}
}
