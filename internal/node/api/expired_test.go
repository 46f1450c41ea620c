package api

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/node/config"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/search/planner"
)

// leaseOf returns a lease that expires after some time, or has expired.
func leaseOf(r *http.Request, left time.Duration) *permit.Lease {
	lease := permit.NewLease(r, nil, nil, nil)
	if left > 0 {
		lease.Start(port.ReceiptOf(r), &planner.Request{Deadline: left})
	}
	return lease
}

// fetchRecords gets body through port.SendRecords, from a server that listens as a node does.
func fetchRecords(t *testing.T, secure bool, left time.Duration, body []byte) ([]byte, error) {
	srv := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		port.SendRecords(w, r, leaseOf(r, left), func() { send(w, http.StatusOK, geoJSONType, body) })
	}), memory.NewBudget(transitBudget))
	if secure {
		srv.StartTLS()
	} else {
		srv.Start()
	}
	defer srv.Close()
	var got []byte
	for range 2 { // the second on the same connection
		reply, err := srv.Client().Get(srv.URL)
		if err != nil {
			return nil, err
		}
		if got, err = io.ReadAll(reply.Body); err != nil {
			t.Fatalf("%d of %d bytes were sent: %v", len(got), len(body), err)
		}
		_ = reply.Body.Close()
	}
	return got, nil
}

func TestRecordsThatHaveExpiredAreNotSent(t *testing.T) {
	for _, secure := range []bool{false, true} {
		for _, size := range []int{10, 20_000, delivery.MaxGathered, 5 * delivery.MaxGathered} {
			body := bytes.Repeat([]byte("0123456789"), size/10)
			if got, err := fetchRecords(t, secure, time.Hour, body); err != nil || !bytes.Equal(got, body) {
				t.Errorf("TLS %v, in time: got %d of %d bytes, and %v", secure, len(got), len(body), err)
			}
			if got, err := fetchRecords(t, secure, -time.Millisecond, body); err == nil {
				t.Errorf("TLS %v, expired: got %d of %d bytes", secure, len(got), len(body))
			}
		}
	}
}

func TestAPageThatExpiresWhileItIsMadeIsRefused(t *testing.T) {
	w, s := httptest.NewRecorder(), &search{http: httptest.NewRequest(http.MethodGet, "/search", nil)}
	s.lease = leaseOf(s.http, -time.Millisecond)
	s.Memory = memory.NewBudget(0).Open()
	found := &planner.Result{Hits: []planner.Hit{{Body: []byte(`{"type":"Feature","id":"gone","geometry":null,"properties":{}}`)}}}
	s.reply(w, found, new(bytes.Buffer))
	if body := w.Body.String(); w.Code != http.StatusServiceUnavailable || strings.Contains(body, "gone") || !strings.Contains(body, `"status":"refused"`) {
		t.Errorf("%d %s", w.Code, body)
	}
}

func TestAPageThatExpiresJustBeforeItLeavesIsRefusedWithItsCoverage(t *testing.T) {
	for i, size := range []int{1, delivery.MaxGathered, 1, 2 * delivery.MaxGathered} {
		srv := expiring(t, size)
		if i < 2 {
			srv.Start()
		} else {
			srv.StartTLS()
		}
		reply, err := srv.Client().Get(srv.URL)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(reply.Body)
		if err != nil || reply.StatusCode != http.StatusServiceUnavailable || reply.Header.Get("Retry-After") == "" ||
			bytes.Contains(body, []byte("gone")) || !bytes.Contains(body, []byte(`"status":"refused"`)) {
			t.Errorf("%d %v %s: %v", reply.StatusCode, reply.Header, body, err)
		}
		_ = reply.Body.Close()
		srv.Close()
	}
}

// expiring returns a server whose pages expire just before they leave.
func expiring(t *testing.T, size int) *httptest.Server {
	node := &server{cfg: new(config.Config)}
	return unstarted(t, node.dispatch(methods{"GET": node.onTime(func(w *port.Timed, r *http.Request) error {
		s, found := &search{http: r, lease: leaseOf(r, -time.Millisecond)}, &planner.Result{Hits: make([]planner.Hit, 1)}
		defer s.lease.Close()
		s.Memory = memory.NewBudget(transitBudget).Open()
		w.Hold(node.standby(r, geoJSONType, func() (int, []byte) { return s.withoutRecords(found) }))
		s.sendUnlessExpired(w, found, nil, func() {
			sendCompressed(w, r, s.Memory, geoJSONType, bytes.Repeat([]byte("gone"), size))
		})
		return nil
	})}), memory.NewBudget(transitBudget))
}
