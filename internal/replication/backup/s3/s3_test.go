package s3

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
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

// cutting drops the connection after half of the first write.
type cutting struct{ http.ResponseWriter }

func (c cutting) Write(b []byte) (int, error) {
	_, _ = c.ResponseWriter.Write(b[:len(b)/2])
	_ = http.NewResponseController(c.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

func TestADownloadThatIsCutOffGoesOn(t *testing.T) {
	content := make([]byte, 300_000)
	_, _ = rand.Read(content)
	for ranges, cuts := range map[bool]int32{true: 10, false: 2} {
		var requests atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !ranges {
				r.Header.Del("Range")
			}
			if requests.Add(1) <= cuts {
				w = cutting{w}
			}
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
		}))
		t.Cleanup(server.Close)
		bucket, err := Open("s3://bucket", Access{Endpoint: server.URL, AccessKey: "key", SecretKey: "secret"})
		if err != nil {
			t.Fatal(err)
		}
		var got bytes.Buffer
		if err := bucket.Get(t.Context(), "file", &got); err != nil || !bytes.Equal(got.Bytes(), content) {
			t.Errorf("ranges %t: got %d bytes: %v", ranges, got.Len(), err)
		}
	}
}

// A vault makes room only where this is vfs.NoRoom. With nothing newly stored to check a bucket's listing by, that could cost the newest backup its files.
func TestKnownBucketOverItsQuotaInWhichNoRoomIsMade(t *testing.T) {
	for _, code := range []string{"QuotaExceeded", "XMinioAdminBucketQuotaExceeded", "XMinioStorageFull"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			http.Error(w, "<Error><Code>"+code+"</Code></Error>", http.StatusForbidden)
		}))
		t.Cleanup(server.Close)
		bucket, err := Open("s3://bucket", Access{Endpoint: server.URL, AccessKey: "key", SecretKey: "secret"})
		if err != nil {
			t.Fatal(err)
		}
		err = bucket.Put(t.Context(), "file", 3, func(w io.Writer) error {
			_, err := io.WriteString(w, "abc")
			return err
		})
		if err == nil || vfs.NoRoom(err) {
			t.Errorf("%s: %v", code, err)
		}
	}
}

func TestARequestThatMeetsSilenceIsNotTriedAgain(t *testing.T) {
	var tries atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		tries.Add(1)
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer server.Close()
	bucket, err := open("s3://bucket", Access{Endpoint: server.URL, AccessKey: "key", SecretKey: "secret"}, time.Second/2)
	if err != nil {
		t.Fatal(err)
	}
	_, listed := bucket.List(t.Context(), "dir")
	put := bucket.Put(t.Context(), "file", 1, func(w io.Writer) error { _, err := w.Write([]byte{1}); return err })
	for _, err := range []error{listed, put, bucket.Get(t.Context(), "file", io.Discard), bucket.Remove(t.Context(), "file")} {
		if err == nil || !strings.Contains(err.Error(), "silent") || tries.Load() > 4 {
			t.Errorf("after %d tries in all, one ended with %v", tries.Load(), err)
		}
	}
}
