package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// stalledLog takes a line only when the test reads it.
type stalledLog chan string

func (l stalledLog) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestARefusalDoesNotWaitForItsLogLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which fails if the test blocks
		lines := make(stalledLog)
		s := &server{log: slog.New(slog.NewTextHandler(lines, nil))}
		r := httptest.NewRequest(http.MethodGet, "/search", nil)

		s.logRefusal(r, &planner.Result{Refusal: "too few", Coverage: coverage.Report{Missing: []coverage.Missing{{Archive: "harbor", Reason: coverage.OverBudget}}}})
		if line := <-lines; !strings.Contains(line, "GET /search") || !strings.Contains(line, "harbor (budget)") {
			t.Errorf("the line of a search is %q", line)
		}
		s.logProblem(r, &problem{status: http.StatusServiceUnavailable, Description: "recovering"})
		if line := <-lines; !strings.Contains(line, "status=503 reason=recovering") {
			t.Errorf("the line of a request is %q", line)
		}
	})
}

func TestTheLogDoesNotNameARecordThatWasAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lines := make(stalledLog, 1)
		s := &server{log: slog.New(slog.NewTextHandler(lines, nil))}
		for _, status := range []int{http.StatusServiceUnavailable, http.StatusUnauthorized} {
			for _, route := range []string{"/collections/harbor/items/", "/collections/harbor/thumbnails/"} {
				s.logProblem(httptest.NewRequest(http.MethodGet, route+"plover/items/nest", nil), &problem{status: status})
				if line := <-lines; !strings.Contains(line, route) || strings.Contains(line, "plover") {
					t.Errorf("the line is %q", line)
				}
			}
		}
	})
}
