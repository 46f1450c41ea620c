package api

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidewater/internal/base/vfs"
)

func TestDamageIsUnavailabilityForEveryRequest(t *testing.T) {
	s, w := &server{log: slog.New(slog.DiscardHandler)}, httptest.NewRecorder()
	s.fail(w, httptest.NewRequest(http.MethodPost, "/collections/a/list", nil), fmt.Errorf("page 7: %w", vfs.ErrCorrupt))
	if w.Code != http.StatusServiceUnavailable {
		t.Error(w.Code, w.Body)
	}
}
