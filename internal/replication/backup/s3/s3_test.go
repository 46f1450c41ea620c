package s3

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestATransferEndsOnceTheServerFallsSilent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "100000")
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_, _ = w.Write(make([]byte, 50_000))
		<-r.Context().Done()
	}))
	defer server.Close()
	bucket, err := open("s3://bucket", Access{Endpoint: server.URL, AccessKey: "key", SecretKey: "secret"}, time.Second/2)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := bucket.Get(ctx, "file", io.Discard); err == nil || ctx.Err() != nil {
		t.Errorf("it ended with %v", err)
	}
}
