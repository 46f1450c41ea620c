package api

import (
	"cmp"
	"errors"
	"net/http"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/query"
	"tidewater/internal/node/config"
	"tidewater/internal/node/port"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// lastKnownChain returns the rosters by which a node that is not open words its refusals.
func lastKnownChain(home vfs.FS, cfg *config.Config) (*roster.Chain, error) {
	if cfg.OfMirror { // whose own chain is open already, and which has no roster until its node sends one
		file, _ := vfs.ReadFile(home, config.RosterFile)
		if chain, err := roster.OpenChain(vfs.NewMem(), file); err == nil {
			return chain, nil
		}
		return nil, nil
	}
	chain, err := roster.OpenChain(home, cfg.Roster)
	if err != nil { // the stored roster may be what is damaged
		return roster.OpenChain(vfs.NewMem(), cfg.Roster)
	}
	return chain, nil
}

// recovering stands in for a node that is not open. Every request but /metrics gets a 503. Only /readyz says why.
func (s *server) recovering(chain *roster.Chain, why func() error) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		s.fail(w, r, problemf(http.StatusServiceUnavailable, "recovering: see /readyz"))
	})
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, r *http.Request) {
		s.fail(w, r, problemf(http.StatusServiceUnavailable, "recovering: %v", cmp.Or(why(), errors.New("opening the disk"))))
	})
	refuse := s.forReaders(s.onTime(func(w *port.Timed, r *http.Request) error {
		if chain == nil {
			return s.unprepared("this mirror has no roster yet; ask another node")
		}
		return s.serveSearch(w, r, chain, func(asked *search) (*planner.Result, error) {
			return stillRecovering(chain.Current(), s.cfg.Archive, &asked.Request), nil
		})
	}))
	for _, pattern := range []string{
		"GET /search", "POST /search", "GET /changes", "POST /changes", "GET /collections/{archive}/items",
		"GET /aggregate", "POST /aggregate", "GET /collections/{archive}/aggregate", "POST /collections/{archive}/aggregate",
	} {
		mux.Handle(pattern, s.dispatch(methods{"GET": refuse, "POST": refuse}))
	}
	mux.Handle("GET /metrics", s.dispatch(methods{"GET": s.forMonitors(s.metrics)}))
	routed := underBase(s.cfg.BaseURL, mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close")
		routed.ServeHTTP(w, r)
	})
}

// unprepared is the refusal of a mirror that cannot name the members, since it does not know them, or who may see them.
func (s *server) unprepared(why string) error {
	c := coverage.NoneAsked([]string{s.cfg.Archive}, query.Archives{}, coverage.Recovering, false)
	c.RosterInDoubt = true
	return &problem{status: http.StatusServiceUnavailable, Code: "ServiceUnavailable", Description: why, Coverage: &c}
}

// stillRecovering is the refusal of a node that has no links.
func stillRecovering(known *roster.Roster, self string, req *planner.Request) *planner.Result {
	c := coverage.NoneAsked(known.Archives(), req.Archives, coverage.Unreachable, req.Explain)
	c.RosterInDoubt = true
	for i, m := range c.Missing {
		if m.Archive == self {
			c.Missing[i].Reason = coverage.Recovering
		}
	}
	return &planner.Result{Coverage: c, Refusal: "this node is recovering, and /readyz says why; ask another node"}
}
