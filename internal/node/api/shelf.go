package api

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"

	"tidewater/docs"
	"tidewater/internal/base/logs"
	"tidewater/internal/node/config"
)

// Shelf is what a shelf's status port tells of.
type Shelf interface {
	Ready() error
	WriteMetrics(io.Writer)
}

// shelfPort is a shelf's status port. Its token is read at each use, so a new one needs no signal.
type shelfPort struct {
	*server // with no node or settings: it only sends replies
	shelf   Shelf
	dir     string
}

// ShelfHandler returns the status port of the shelf in dir.
func ShelfHandler(dir string, shelf Shelf, log *slog.Logger) http.Handler {
	p, mux := shelfPort{&server{log: logs.Bounded(log)}, shelf, dir}, http.NewServeMux()
	for path, h := range map[string]handler{"/readyz": p.ready, "/metrics": p.metrics, "/debug/pprof/{name}": p.profile} {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			if err := h.contained(w, r); err != nil {
				p.fail(w, r, err)
			}
		})
	}
	return mux
}

func (p shelfPort) ready(http.ResponseWriter, *http.Request) error {
	if err := p.shelf.Ready(); err != nil {
		return problemf(http.StatusServiceUnavailable, "%s", err)
	}
	return nil
}

// metrics keeps the figures of the process from visitors, as a node does.
func (p shelfPort) metrics(w http.ResponseWriter, r *http.Request) error {
	var samples bytes.Buffer
	if p.shelf.WriteMetrics(&samples); isLocal(r) || p.hasToken(r) {
		writeProcess(&samples)
	}
	send(w, http.StatusOK, metricsType, withMetadata(samples.String(), metricHelp(docs.Metrics)))
	return nil
}

func (p shelfPort) profile(w http.ResponseWriter, r *http.Request) error {
	if !p.hasToken(r) {
		w.Header().Set("WWW-Authenticate", "Bearer")
		return problemf(http.StatusUnauthorized, "this needs the token in the shelf's %s, as Authorization: Bearer TOKEN", config.WriteTokenFile)
	}
	return p.server.profile(w, r)
}

func (p shelfPort) hasToken(r *http.Request) bool {
	token, err := config.ReadWriteToken(p.dir)
	return err == nil && sameToken(bearer(r), token)
}
