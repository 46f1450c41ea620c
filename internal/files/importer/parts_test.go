package importer

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/model/sources"
)

func TestAnImportLeavesAFrozenNodeForItsMirrorAndShrinksItsBatches(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0") // which accepts nothing
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	var taken []byte
	refused := 0
	alone := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); len(body) > 100 {
			refused++
			http.Error(w, `{"description": "alone", "max_bytes": 100}`, http.StatusServiceUnavailable)
		} else {
			taken = append(taken, body...)
			fmt.Fprintf(w, `{"added": %d}`, bytes.Count(body, []byte("\n")))
		}
	}))
	defer alone.Close()

	u := &Uploader{Node: client.Client{URL: "http://" + frozen.Addr().String() + "," + alone.URL}, Archive: "a"}
	var lines []byte
	for i := range 90 {
		lines = fmt.Appendln(lines, "record", i)
	}
	for range 2 {
		if result, err := u.Import(t.Context(), lines, sources.Intent{}); err != nil || result.Added != 90 {
			t.Fatalf("%+v, %v", result, err)
		}
	}
	if !bytes.Equal(taken, bytes.Repeat(lines, 2)) || refused != 1 {
		t.Errorf("after %d refusals the mirror has %q", refused, taken)
	}
}
