package api

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// namedMissing is how many of a refusal's missing archives its log line names.
const namedMissing = 8

// logProblem logs the refusals that an operator may have to act on. Other mistakes are the client's alone to read.
func (s *server) logProblem(r *http.Request, p *problem) {
	switch {
	case p.status == http.StatusUnauthorized, p.status == http.StatusForbidden:
		s.unauthorized.Add(1)
		s.log.Warn("a request was not authorized", "request", requestLog{r}, "status", p.status, "reason", p.Description)
	case (p.status == http.StatusServiceUnavailable || p.status == http.StatusRequestEntityTooLarge) && r.URL.Path != "/readyz":
		s.warnAside("refused a request", r, "status", p.status, "reason", p.Description)
	}
}

func (s *server) logRefusal(r *http.Request, result *planner.Result) {
	s.warnAside("refused a search", r, "reason", result.Refusal, "missing", missingLog(result.Coverage.Missing).LogValue())
}

// warnAside does not wait for the log, whose disk may stall while a reply is due. The arguments must not change afterwards.
func (s *server) warnAside(message string, r *http.Request, args ...any) {
	go s.log.Warn(message, append([]any{"request", requestLog{r}.LogValue()}, args...)...)
}

// requestLog says who asked for what. It leaves out the token and the query, which are the client's own, and a record's id,
// which must not outlast a purge.
type requestLog struct{ *http.Request }

func (r requestLog) LogValue() slog.Value {
	path := r.URL.Path
	if parts := strings.SplitN(path, "/", 5); len(parts) == 5 && parts[1] == "collections" { // whatever follows /collections/ARCHIVE/ROUTE/
		path = strings.Join(parts[:4], "/") + "/{id}"
	}
	text := fmt.Sprintf("%.16s %.200s from %s", r.Method, path, r.RemoteAddr)
	if behind := r.Header.Get("X-Forwarded-For"); behind != "" {
		text += fmt.Sprintf(" for %.80s", behind)
	}
	return slog.StringValue(text)
}

type missingLog []coverage.Missing

func (missing missingLog) LogValue() slog.Value {
	var names []string
	for _, m := range missing[:min(len(missing), namedMissing)] {
		names = append(names, fmt.Sprintf("%.80s (%s)", m.Archive, m.Reason))
	}
	if more := len(missing) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return slog.StringValue(strings.Join(names, ", "))
}
