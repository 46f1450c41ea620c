// Package api serves a node's STAC API over HTTP.
package api

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/logs"
	"tidewater/internal/base/memory"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/property"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/thesaurus"
	"tidewater/internal/node"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/node/forward"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/shares"
	"tidewater/internal/node/writeorder"
	"tidewater/internal/replication/register"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// Node is what the API needs of a running node.
type Node interface {
	Search(context.Context, planner.Request) planner.Result
	GoToTheBack()
	AdmitWrite(bytes int64, arrived time.Time) (held func() error, _ error)
	Write(context.Context, []store.Op) (core.Ack, error)
	AwaitLeader() (here bool, _ error)
	Forwarder() *forward.Forwarder
	Permits() *permit.Registry
	Pairing() *register.Status
	// Keeps, GiveUp and Local are as for a core.Archive.
	Keeps(name, seq uint64) bool
	GiveUp(name, seq uint64) (lacks bool)
	Local() schema.Local
	Snapshot() (*store.Snapshot, error)
	ChangedSince(_ *store.Snapshot, seq uint64, ids []string) (map[string]bool, error)
	// LastAudiences and LastHidden are as for a store.Store.
	LastAudiences(ids []string) (map[string]property.Audience, error)
	LastHidden(ids []string) (map[string]store.GoneHidden, error)
	Ready() error
	Members() []node.Member
	ShowMembers(context.Context) ([]node.Member, error)
	Shelves() *schema.Shelves
	Chain() *roster.Chain
	SubmitRoster(entry []byte) error
	Metrics() *metrics.Set
}

// everyArchive is the reserved name of the collection that spans the alliance.
const everyArchive = "all"

type server struct {
	cfg       *config.Config
	node      Node
	log       *slog.Logger
	thesaurus *thesaurus.Thesaurus

	transit *memory.Budget
	uploads uploads
	// parsers has a place for each core. More would only stand in line ahead of searches.
	parsers chan struct{}
	// listings is the line of those that wait to be made. No write stands in it.
	listings line
	order    *writeorder.Order
	rewrites rewrites
	imported importTimes
	surveyor surveyor
	shares   *shares.Gate
	rounds   shares.Rounds

	sources      func() []schema.Source
	gdalAliases  *aliases
	unauthorized atomic.Uint64
	overShare    atomic.Uint64
	standbys     atomic.Uint64
	lateReplies  atomic.Uint64
}

// A handler that returns an error has written nothing, unless it panicked.
type handler func(http.ResponseWriter, *http.Request) error

// contained turns a panic into an error. What a handler does to shared state either cannot panic, or is under bug.Fatal.
func (h handler) contained(w http.ResponseWriter, r *http.Request) (err error) {
	defer bug.Contain(&err)
	return h(w, r)
}

type methods map[string]handler

// Handler returns the whole API of a node.
func Handler(cfg *config.Config, n Node, log *slog.Logger) http.Handler {
	return newServer(cfg, n, log).handler()
}

func newServer(cfg *config.Config, n Node, log *slog.Logger) *server {
	return &server{
		cfg: cfg, node: n, log: logs.Bounded(log), transit: memory.NewBudget(underLimit(transitBudget, cfg.Memory, transitShare)), uploads: newUploads(cfg.Memory), order: new(writeorder.Order),
		parsers: make(chan struct{}, runtime.GOMAXPROCS(0)), listings: newLine(maxListings), gdalAliases: openAliases(cfg.Dir, logs.Bounded(log)),
		shares: shares.New(runtime.GOMAXPROCS(0)), sources: func() []schema.Source { return nil },
	}
}

func (s *server) handler() http.Handler {
	mux := http.NewServeMux()
	for path, m := range s.routes() {
		mux.Handle(path, s.dispatch(m))
	}
	mux.Handle("/map", s.dispatch(methods{"GET": toMapPage}))
	return underBase(s.cfg.BaseURL, mux)
}

func (s *server) routes() map[string]methods {
	read, write, search := s.forReaders, s.forWriter, s.forSearchers(s.onTime(s.search))
	return map[string]methods{
		"/{$}":                                  {"GET": read(s.landing)},
		"/api":                                  {"GET": read(s.openAPI)},
		"/conformance":                          {"GET": read(s.conformance)},
		"/search":                               {"GET": search, "POST": search},
		"/changes":                              {"GET": search, "POST": search},
		"/aggregate":                            {"GET": search, "POST": search},
		"/aggregations":                         {"GET": read(s.aggregations)},
		"/collections/{archive}/aggregate":      {"GET": search, "POST": search},
		"/collections/{archive}/aggregations":   {"GET": read(s.aggregations)},
		"/collections":                          {"GET": read(s.collections)},
		"/collections/{archive}":                {"GET": read(s.collection)},
		"/queryables":                           {"GET": read(s.queryables)},
		"/collections/{archive}/queryables":     {"GET": read(s.queryables)},
		"/collections/{archive}/schema":         {"GET": read(s.onTime(s.recordSchema))},
		"/collections/{archive}/bulk":           {"POST": write(s.bulk)},
		"/collections/{archive}/restrict":       {"POST": write(fenced(s.restrictSource))},
		"/collections/{archive}/publish":        {"POST": write(s.publish)},
		"/collections/{archive}/import":         {"POST": write(s.importLines, "replace", "keep", "keep_all", "restores", "unguarded", "dry_run", sinceParam, visibilityParam, embargoParam)},
		"/collections/{archive}/forward":        {"POST": write(s.takeForwarded)},
		"/collections/{archive}/list":           {"POST": s.forOwnArchive(s.atLeader(s.list, s.forwardListing))},
		"/collections/{archive}/delete":         {"POST": write(s.deleteListed)},
		"/collections/{archive}/writes/{token}": {"GET": preferringAsync(write(s.confirm))},
		"/collections/{archive}/items":          {"GET": search, "POST": write(s.create)},
		"/collections/{archive}/items/{id...}": {
			"GET": s.forSearchers(s.onTime(s.item)), "PUT": write(s.replace), "PATCH": write(s.patch), "DELETE": write(s.delete),
		},
		"/collections/{archive}/thumbnails/{id...}": {"GET": s.forSearchers(s.onTime(s.thumbnail))},

		"/debug/pprof/{name}": {"GET": s.forOperator(s.profile)},
		"/map/{file...}":      {"GET": orNotSignedIn(`<a href="../sign-in">Sign in</a>`, read(s.mapPage))},
		"/sign-out":           {"GET": signOut},
		"/sign-in":            {"GET": orNotSignedIn(`<a href="map/">Back to the map</a>`, read(s.signIn))},
		"/suggest":            {"GET": s.forSearchers(s.onTime(s.suggest))},
		"/places":             {"GET": read(s.places)},
		"/thesaurus":          {"GET": read(s.serveThesaurus)},
		"/network":            {"GET": read(s.network)},
		"/metrics":            {"GET": s.forMonitors(s.metrics)},
		"/roster":             {"GET": read(s.forInsiders(s.roster)), "POST": s.extendRoster},
		"/readyz":             {"GET": s.ready},
		"/":                   nil,
	}
}

func (s *server) dispatch(m methods) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s.allowOrigin(w.Header(), r)
		method := r.Method
		if method == http.MethodHead {
			method = http.MethodGet
		}
		var err error
		switch h := m[method]; {
		case len(r.Host) > maxHost || strings.ContainsFunc(r.Host, needsEscape): // links repeat it as it is
			err = badRequest("the host name is not valid")
		case h != nil:
			err = h.contained(w, r)
		case m == nil:
			err = problemf(http.StatusNotFound, "there is nothing at %.200q; the links at / show what there is", r.URL.Path)
		default:
			allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
			w.Header().Set("Allow", allowed)
			if method == http.MethodOptions {
				w.WriteHeader(http.StatusNoContent)
				return
			}
			err = problemf(http.StatusMethodNotAllowed, "this path takes %s", allowed)
		}
		if err != nil {
			s.fail(w, r, err)
		}
	}
}

// maxHost has room for the longest name in the DNS, and a port.
const maxHost = 254 + len(":65535")

func needsEscape(c rune) bool { return c <= ' ' || c > '~' || c == '"' || c == '\\' }
