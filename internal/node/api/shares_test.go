package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/node/config"
	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/shares"
	"tidewater/internal/search/planner"
)

func TestClientsAreToldApartByWhatTheyCannotMakeUp(t *testing.T) {
	s := &server{cfg: &config.Config{Credentials: config.Credentials{ReaderTokens: []string{"reader"}}}}
	s.cfg.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	for _, c := range []struct{ peer, forwarded, token, want string }{
		{"192.0.2.1:5", "", "reader", "reader"},
		{"192.0.2.1:5", "", "made-up", "192.0.2.1"},
		{"192.0.2.1:5", "192.0.2.9", "", "192.0.2.1"},
		{"127.0.0.1:5", "192.0.2.9, 192.0.2.1", "", "192.0.2.1"},
		{"127.0.0.1:5", "192.0.2.9,192.0.2.1:80 , 10.0.0.7", "", "192.0.2.1"},
		{"[::ffff:10.0.0.7]:5", "2001:db8::1:2", "", "2001:db8::"},
		{"127.0.0.1:5", "192.0.2.9, unknown", "", "invalid IP"},
	} {
		r := httptest.NewRequestWithContext(ctx, "GET", "/search", nil)
		r.RemoteAddr, r.Header = c.peer, http.Header{"X-Forwarded-For": {c.forwarded}, "Authorization": {"Bearer " + c.token}}
		if got := s.clientOf(r); got.Token != c.want && (got.Token != "" || got.Address.String() != c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAClientPastItsShareGetsA429AndAnotherIsFavoured(t *testing.T) {
	f := start(t)
	s := newServer(f.cfg, f.fakeNode, slog.New(slog.DiscardHandler))
	s.shares = shares.New(1)
	srv := unstarted(t, s.handler(), memory.NewBudget(transitBudget))
	srv.Start()
	f.url = srv.URL
	for range 8 {
		turn, _ := s.shares.Enter(shares.Client{Token: "secret"}, shares.Large, 0)
		defer turn.End(false)
	}
	const large = "GET /search?limit=1000&deadline_ms=20"
	if f.call(200, large, ""); f.last.Favoured {
		t.Error("the heavy client was favoured")
	}
	if f.call(200, "GET /search", "", "Authorization", ""); !f.last.Favoured {
		t.Error("the visitor was not favoured")
	}
	r := f.call(429, large, "")
	if f.want(r, "coverage.status", `"refused"`, "coverage.missing.#", "5"); r.header.Get("Retry-After") == "" {
		t.Error("there is no Retry-After")
	}
}

func TestTheWaitForAShareCountsFromTheSearchsArrival(t *testing.T) {
	f := start(t)
	s := newServer(f.cfg, f.fakeNode, slog.New(slog.DiscardHandler))
	synctest.Test(t, func(t *testing.T) {
		s.shares = shares.New(1)
		r := httptest.NewRequestWithContext(t.Context(), "GET", "/search", nil)
		s.shares.Enter(shares.Client{Token: "rival"}, shares.Ordinary, 0)
		s.shares.Enter(s.clientOf(r), shares.Large, 0)
		for age, want := range map[time.Duration]time.Duration{0: 2 * time.Second, time.Second: time.Second, time.Minute: 0} {
			req, began := planner.Request{Deadline: 4 * time.Second}, time.Now()
			req.Page.Limit = largePage + 1
			result := s.inTurn(r, arrival.Receipt{Whole: began.Add(-age)}, &req, nil)
			if waited := time.Since(began); result.Refusal != overShare || waited != want {
				t.Errorf("a search that came %v ago waited %v for %q", age, waited, result.Refusal)
			}
		}
	})
}
